# A crowded node shared a task that had no retries

Subject: Workers and their processes

**Found by** a model, testing from outside. With another task holding three quarters of the memory, a `shares_process` task with `max_retries=0` failed of its neighbour's crash.

**Cause.** Such a task cannot be run again, so it had a process to itself, but only until the node was crowded, by whomever.

**Fix.** It now shares only if its own job's waiting tasks have an eighth of the processes, and at least 16. Otherwise it waits its turn as any other task does.

Never sharing would refuse a deep recursion with no retries, which 0.4.0 ran. Sharing only at the point of refusal was written and dropped: by then the processes have taken all but a sixteenth of the memory, which the threads need too.

**Cost.** Many separate jobs of such tasks queue at 512 waiting, not 4,096.

**Test.** `test_a_neighbours_crash_on_a_crowded_node_fails_no_task` in `tests/runtime/test_task_admission.py`, which fails on 0.4.0.
