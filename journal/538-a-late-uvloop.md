# A uvloop that a task imported as it ran timed out in a pause

Subject: Holds, timeouts and races

**Found by** a model, as what [390](390-thread-timeouts-in-a-pause.md) left.

**Cause.** uvloop got the task's clock as the task started, or when the clock next changed. By then a timer had been set in real time.

**Fix.** A debugged process patches it as its import ends. The finder that did this for numba now serves both. Importing uvloop beforehand would add to the modules of tasks that never use it.

**Test.** `test_a_uvloop_that_the_task_imports_as_it_runs_leaves_out_a_pause`.
