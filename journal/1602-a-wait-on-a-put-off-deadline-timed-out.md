# A wait on a deadline that was put off timed out

Subject: Holds, timeouts and races

**Found** by the simulation, in [seed 10000226268](1309-new-testers-try-the-fixes.md#seeds). A task hung in its own code above a paused child. The pause stopped its deadline, but not its caller's longer timeout, so the caller got the wrong error.

**Fix.** Once the deadline would have passed by the task's own clock, its result is held for as long as the pause below it.
That mended the seed, but not the real test. After the resume the deadline still has all its time, and the caller's timeout ran out first. So the executor also reports the result as late by that much, until its last word.

A `timeout=` had the same bug, and has the same rule.

**Test.** `test_a_wait_for_a_deadline_that_a_pause_puts_off_does_not_time_out`.
