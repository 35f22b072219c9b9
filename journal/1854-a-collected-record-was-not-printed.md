# A record that a task collected was not printed

Subject: Code, files and packages

**Found by** a model that compared programs with plain calls. A task added a handler on a `StringIO`, and its records no longer reached the terminal.

**Cause.** Any `StreamHandler` passed for the twin of the client's, which silences the stand-in.

**Fix.** One on a `StringIO` is no twin of one that writes to the terminal.

**Test.** `test_a_record_that_a_task_collects_is_printed_too`.
