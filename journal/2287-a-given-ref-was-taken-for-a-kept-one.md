# A task is ended where it would catch a late argument's error

Subject: Refs and large values

**Found by** a model, trying the fix in [2282](2282-whose-deadline-a-kept-ref-had.md). No module keeps a ref. A task is given a pending ref inside a list by a parent that then ends, and the ref's task goes late for an ancestor's sake.
If the reader's process had the ref before, and has served another job since, the reader is ended at its `get`. If nobody waits for it, it is never retried.

**Cause.** [1942](1942-another-jobs-cancel.md) takes any hold of the ref by such a process for a module's (`holds` in `owner/kept_refs.rs`), and lets the ref read as lost.

**Open.** No fix was built, as it was found too late for anyone to try one. The finder's would skip a hold that a live task of the ref's own job has in its arguments. That misses a task which gets the ref later from a `get`.

**Test.** `test_another_jobs_turn_spares_the_reader_of_a_late_ref` is an expected failure. It is not strict, as the node chooses the reader's process.
