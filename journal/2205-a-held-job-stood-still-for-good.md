# A held job stood still for good

Subject: Adoption and second copies

**Found by** CI: `test_a_job_that_is_still_loading_does_not_begin_in_a_pause` hung once after its detach. With 24 copies of it at once, 22 of 1,000 runs hung. The second job never ran its first line, and its caller's timeout stayed stopped.

**Cause.** An order to stand still that comes while a task loads is kept, and the task's own thread delivers it. At a detach the node lets the load end, and then takes that order back. The first delivery in a process gives up Python's lock. So the word to go on could come first and find nothing to end, and the order then held for good.

**Wrong guesses.** The node's guards were read first, for one that outlived its session.

**Fix.** A worker notes the latest word. It skips an early order that was taken back, and looks again after delivering one. To keep later messages waiting until the early ones are done was weighed, but a thread that parked meanwhile would never hear the word to go on.

**The same race stopped a clock.** That was first left as only read. Another model then showed it with a resume, a second stop and a detach beside a busy thread: the job's sleep never ended. An early setting of the clock is now skipped once a later one has come, and so is an early word to go on. In turn beside load, its program failed 63 of 1,450 rounds before and none of 1,593 after. No tester has tried this second fix.

**Tests.** The same one, unchanged: none of 1,000 such runs hung. And `test_a_held_jobs_clock_runs_after_a_second_stop_and_a_detach`. Neither forces the race.
