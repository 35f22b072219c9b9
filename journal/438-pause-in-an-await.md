# `pause` never stopped a task that hung in an `await`

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0.

**Cause.** A coroutine that awaits is on no thread's stack, so the tracer found no frame to show, and kept waiting for one.

**Fix.** It shows the task's chain of coroutines, as a backtrace already did. The thread parks at its next line.

**Test.** `test_pause_stops_a_task_that_hangs_in_an_await`.
