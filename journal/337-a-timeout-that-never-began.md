# A timeout that never began

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.4.0 from outside. An argument reconnected to a silent server as it was unpickled, and a task with `timeout=1` kept its slot for good.

**Cause.** The timeout starts as the function is called, so that a cold import does not use it up.

**Fix.** Loading has limits of its own: the timeout and five minutes for the function and its imports, then the timeout and 15 s for the arguments. Counting all of it in the timeout would fail every short timeout on a new worker.
A debugged task has no such limit, as it may be stopped in an import.

**Cost.** Two more messages to the node for a task with a timeout. Such a task fails if its arguments alone need an import of over 15 s.

**Test.** `test_a_timeout_ends_a_task_whose_argument_never_loads` in `tests/runtime/test_task_leftovers.py`.

A tester (model-made) counted that cost as a bug, as 0.4.0 runs such a task. It is a known issue (`test_a_timeout_leaves_out_the_import_that_an_argument_needs`). Stopping the limit during an import has not been tried.
