# A task waited for a frozen idle worker

**Found by** a model ([1806](1806-a-third-six-testers.md)). An idle worker was stopped. The next task had no answer after 30 s.

**Cause.** The worker starts each of a task's timers, once it has claimed the offer. The node took back only offers that were behind another task.

**Fix.** Whenever the node times its workers, it takes back an offer that has lain unclaimed for 10 s, and retires that process. It costs no retry.
A timer for each offer was rejected, as every task would pay for it. A worker's first offer is left alone, or a task that is slow to arrive would be sent for ever.

**Cost.** A process is also retired if a thread that a task left holds Python's lock for those 10 s.

**Left,** by reading. A worker that is frozen before its first task, a debug worker, and a shared one with blocked tasks still hold their offers.

**Test.** `test_a_task_goes_round_an_idle_worker_that_is_frozen`.
