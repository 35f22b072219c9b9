# A caller timed out while the task between it and a pause was retried

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. An undebugged task waited for a caught saved job, and its worker was killed. Its caller's `get` timed out during the pause, while the retry did its first seconds of work again.

**Cause.** A marked retry whose last attempt was held begins, by its clock, where that attempt did. An unmarked one lost its hold just before it was sent, so it was dated as any retry.

**Fix.** A hold that comes from a pause lasts until the retry has been dated. The callers' timers then go by the retry's clock, as they do for any late result.

| option | verdict |
|---|---|
| Keep the hold until the retry waits for the pause again | No session watches this retry. One that takes another path, or hangs, would stop its callers' timeouts for ever. |
| **Set its clock back** | Chosen. The callers allow it as long as they allowed the first attempt. |

**Cost.** None for work that no pause has held.

**Test.** `test_a_caller_waits_while_the_task_between_is_retried` in `tests/debugger/test_undebugged_between.py`, for a client's `get`, a task's, and a task's `timeout=`. All three fail on 0.4.0.
