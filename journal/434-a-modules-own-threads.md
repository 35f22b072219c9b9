# Breakpoints were passed on a module's own threads

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0. A marked task's function did not stop on a module's `ThreadPool` or its background event loop, and no event said so.

**Cause.** Only the threads that a task had started were traced.

**Fix.** In a worker with one task at a time, the threads of `threading` that are there when tracing begins are traced as the task's. hopstep's own are native, and so are left out:
one of them carries the order to resume. Wrapping each kind of pool would never have been complete.

**Cost.** A module's housekeeping thread can now stop at a breakpoint, as the task's.

**Still open.** Threads that a native library makes (polars' `map_elements`), subprocesses, and a module's threads under `shares_process=True`.

**Test.** `test_a_breakpoint_stops_on_a_modules_own_threads`.
