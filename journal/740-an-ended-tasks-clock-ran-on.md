# An ended task's clock ran on

Subject: Holds, timeouts and races

**Found by** a model, testing [647](647-a-pause-timed-out-a-modules-loop.md). A module's event loop stayed 5 s behind after a paused task had ended. It leapt at the next task's first stop, and timed out a `wait_for`. 0.4.0 does that too.

**Cause.** The loop's thread was started by that task's import, and still named it. The task's clock was dropped only at the next change of pace.

**Fix.** Only a live attempt's clock is read.

**Test.** `test_so_is_a_loop_that_the_paused_tasks_own_import_started`.

**Still open,** as another model showed: the leap now comes as the paused task ends, so timers that outlive it fire early. No clock can both leave out the pause and be on time for later tasks without a leap. Later tasks' own timeouts matter more. The expected failure is `test_a_timer_that_outlives_a_paused_task_is_not_early`.
