# A paused thread ran on in silence

Subject: The tracer and breakpoints

**Found by** a model, testing from outside. A task's thread stood at a breakpoint, and the task returned without joining it. The stop vanished and the thread ran on, with no event.

**Cause.** A stop belongs to an attempt, so the tracer resumes all of an attempt's threads as it ends.

**Fix.** The session gets `breakpoints_dropped` for each such thread. The thread still runs on. To keep it paused, the task's result would have to wait, or a stop would have to outlive its attempt on the node. The first changes a job that does not wait for the thread, and the second is a redesign. Neither was tried.

**Test.** `test_each_paused_thread_that_its_task_leaves_is_said_to_run_on`, which failed without the fix.
