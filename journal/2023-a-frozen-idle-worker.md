# A task waited for a frozen idle worker (open)

Subject: Scheduling, retries and cancelling

**Found by** a model ([1806](1806-a-third-six-testers.md)). An idle worker was stopped. The next task had no answer after 30 s.

**Cause.** The worker starts each of a task's timers, once it has claimed the offer. The node took back only offers that were behind another task.

**What failed.** Whenever the node times its workers, it takes back an offer that has lain unclaimed for 10 s, and retires that process. It costs no retry.
A timer for each offer was rejected, as every task would pay for it. A worker's first offer is left alone, or a task that is slow to arrive would be sent for ever.

But a retired process is killed after a minute. Another model stopped one for 80 s, and a finished task's buffered row was lost. That is worse than a wait, so the fix is undone.

Counting that minute only once the process answers was not tried.

**Open,** with `test_a_task_goes_round_an_idle_worker_that_is_frozen`.
