# A pause on a module's event loop timed its waits out

Subject: Holds, timeouts and races

**Found by** a model, testing from outside. A breakpoint stopped a coroutine on a loop that a module had started, and its `asyncio.wait_for` then raised. 0.4.0 passed that breakpoint.

**Cause.** The thread belongs to no live task, so it had no clock.

**Fix.** Such a thread's loop leaves out the time for which the thread itself has stood at stops. Giving it the running task's clock would stop its heartbeats whenever that task waits for a paused child, and would make its time jump between tasks.

The first version looked only for a thread with no task. One that an earlier task's import has started still names that task.

**Test.** `test_a_pause_on_a_modules_event_loop_times_nothing_out`. Its first form passed without the fix, as its loop was started by the paused task's own import.

**The sum first lasted for good.** A model then found that a later task's deadline from `LOOP.time()` came late by the earlier pauses, and that a pool's thread leapt forward by them at its next stop.
The sum now ends with its task, so the loop returns to the real time between tasks. The test is `test_a_modules_event_loop_is_on_time_again_in_the_next_task`.
