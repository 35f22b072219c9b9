# A filter can drop a record whose factory saw a default

Subject: Code, files and packages

**[2430](2430-records-reach-the-clients-handlers.md) mends this.**

**Found by** a model that tested the client with ordinary programs. A record factory copies a request's id from a context variable, and a filter drops the records whose id is `None`. A task's record is lost.

**Cause.** Since [2061](2061-withheld-records.md) such a factory runs in the worker with new context variables. Before, it was skipped, and this filter passed a record that had no such field. So the bug is a cost of that fix.

**Why it is left.** To skip the factory again would print the secrets that it hides. A real fix sends each launch's context variables with its task, which is new design. Neither was tried.

**Test.** `test_a_filter_passes_a_record_by_its_factorys_context_variable` is expected to fail.
