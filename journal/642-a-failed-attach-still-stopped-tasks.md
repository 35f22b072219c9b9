# An attach that had failed still stopped tasks

Subject: Attach, catch and a session's life

**Found by** the simulation (seed 1300149019), and traced by a model. An attach raised, as another session had the job. That session left, and the first was then shown a stop in the job, beside a copy of it.

**Cause.** The job's top task had ended, so the attach was a sweep. The nodes that had nothing of the other session's went on looking for 5 s, and one marked the child of an attempt that raised.
The retry was unmarked, so it told nobody of its own launch.

**Fix.** After such a failure, a breakpoint in the job's parentless tasks is passed with `breakpoints_dropped`, until the next attach. Steps and catches are not affected.
Calling the sweep off would need a new message, and would leave the tasks that it had marked already.

**Left.** Those tasks' retries ask the session whose attach failed, which knows nothing of the other's stops (1300003243).

**Test.** `a_parentless_task_does_not_stop_after_an_attach_that_another_session_made_fail`, in the session's engine tests.
