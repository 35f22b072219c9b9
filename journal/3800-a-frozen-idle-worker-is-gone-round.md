# A frozen idle worker is gone round

Subject: Scheduling, retries and cancelling

**Found by** a model tester. [2023](2023-a-frozen-idle-worker.md) has the bug, and the fix that was undone because it lost a buffered row.

**Fix.** That fix is back: as the node times its workers, it takes back an offer that has lain unclaimed for 10 s, which costs no retry. The worker takes no more tasks, but is told to exit only once it has answered a pulse. So its minute for exit handlers begins after the freeze, however long that was.

A worker that never thaws keeps its process until its node stops. One that is frozen before the task that it was forked for has arrived still holds that task, as a large argument that is slow to arrive looks the same.

**Tests.** `test_a_task_goes_round_an_idle_worker_that_is_frozen`, and a scene in `sim/src/scenes/widths.rs` that freezes one for five minutes.
