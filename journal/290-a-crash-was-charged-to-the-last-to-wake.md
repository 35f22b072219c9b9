# A shared process's crash was charged to the task that woke last

Subject: Workers and their processes

**Found by** a model, testing from outside. With `shares_process`, an innocent task lost its only retry, and `hopstep failures` named the wrong function.

**Cause.** The node blamed the task that had the worker's slot. A task that wakes takes that, though another is still running.

**Fix.** If several were running, none is blamed. Each is retried free in a process of its own, where the culprit shows itself. So the culprit gets one attempt more than before.

**Test.** `test_a_neighbours_crash_costs_no_retry_to_the_task_that_woke_last` in `tests/runtime/test_task_admission.py`.
