# Reading another thread's frames crashed the worker

Subject: The tracer and breakpoints

**Found by** a model, testing from outside on Python 3.11. A marked task with no breakpoint died of SIGSEGV within a few hundred runs, beside a module's busy threads.

**Cause.** As a marked task starts, the tracer walks the other threads' frames. On 3.11, making a frame object can start a collection. A finalizer that gave up Python's lock let the other thread return from the frame that was being read.

**Fix.** The collector is off while a frame object is made, in the two functions that make them. No Python code runs meanwhile, so the task cannot see that.

**Test.** `test_a_marked_task_starts_safely_beside_a_modules_busy_threads` crashed in 8 of 8 runs without the fix. A smaller copy of the first program did not crash, so the test has deep stacks and a collector's callback that sleeps.
