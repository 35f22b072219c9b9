# A filter missed a secret that it was given later

Subject: Code, files and packages

**Found by** a model that compared ordinary programs with plain calls. After the first launch, the script added to a filter's list of secrets.

**Cause.** The filter was sent once. [1851](1851-a-formatter-kept-its-first-values.md) watches what its code reads and does not write, and my first test passed with that alone. The script did not: its `__init__` assigns the list, which counted as a write.

**Fix.** A method's writes count only if a record may run it: `filter`, `__call__`, a `format` method, or one that such code names. A constructor's never do.

**Test.** `test_a_filter_hides_a_secret_that_it_is_given_after_a_launch`, in `tests/runtime/test_task_state_log_handlers.py`.
