# A watchdog was taken for a heartbeat

Subject: Holds, timeouts and races

**Found by** a model as a tester. A coroutine counted its sleeps, and after twenty cancelled its wait for a paused child.

**Cause.** Our [fix for heartbeats](1604-a-heartbeat-stopped-in-the-awaiting-loop.md) made it. The loop has one way out, as a heartbeat's has: it gives up by causing that way to be taken.

**Fix.** A loop that tests a counter of its own and names `cancel` stands still again, as all did before that fix. That is one more guess by shape. A heartbeat that cancels its work after some failures stops too, and a watchdog that gives up in another way still fires.

**What failed.** Any test of a counter was enough at first. Another model then stopped two ordinary heartbeats.

**Still open.** A poll that `sched` repeats has no loop in the program's own code, so its task is charged for the pause. It is a case of `test_a_poll_of_any_shape_outlasts_a_pause`. No fix was built, as a scheduler of real work looks the same.

**Test.** `test_a_coroutine_that_counts_its_sleeps_does_not_give_up_in_a_pause`.
