# A step hid a pause from other jobs

Subject: Holds, timeouts and races

**Found by** a model, testing the last change in [620](620-waiting-for-a-paused-tasks-memory.md). While a parent stepped over the `get` of a paused child, another job's marked task started in its memory, and production made no detour.

**Cause.** The exception for a stepping parent held against every task.

**Fix.** It holds only for marked tasks of its own job. Counting every stepping task against other jobs would have been shorter, but such a task may wait for another job's.

**Test.** `test_a_step_that_waits_for_a_paused_child_lets_no_other_job_in`.

**Cost.** A step over a wait for another job, which needs the parent's memory, now waits for the paused child's resume, as the manual's rule says.
