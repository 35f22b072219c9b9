# A heartbeat stopped in a pause

Subject: Holds, timeouts and races

**Found** by a model's review of [855](855-a-clock-below-python.md). On a thread that is no daemon, a heartbeat stopped if it was a `for`, used `sched` or an event loop, or timed itself in a `while` with two ways out. A lease could lapse.

**Cause.** Such a thread went by the task's clock unless its loop had the one shape that was known for a heartbeat. One future put it on that clock for good.

**Fix.** [1021](1021-plain-readings.md)'s rule for other threads, without its plain readings. Each thread has a lag of its own, which grows only while it is at a stop, waits for a ref, or waits for a lock with no timeout.
A reading carries both the task's lag and the thread's, so the task can still compare a heartbeat's stamp with its own.

1021 also let every timeout on such a thread fire. That is not needed: a wait in no loop cannot be a heartbeat's. Nor can one that raises, as a queue's does, in a `for` that always makes all its turns. Those are still put off.

**What it cost.** A loop on another thread that polls for something other than a ref now gives up in a pause, as in 0.5.0. It makes the same calls as a heartbeat that can fail.

**Still open:** a heartbeat that waits for a task's future, as futures are answered by the task's one clock.

**Tests.** `test_a_heartbeat_of_any_shape_goes_on_through_a_pause` fails without the fix. `test_a_threads_timeout_on_what_the_task_will_do_outlasts_a_pause` guards what was kept.
