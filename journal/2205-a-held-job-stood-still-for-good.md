# A held job stood still for good

**Found by** CI: `test_a_job_that_is_still_loading_does_not_begin_in_a_pause` hung once after its detach. With 24 copies of it at once, 22 of 1,000 runs hung. The second job never ran its first line, and its caller's timeout stayed stopped.

**Cause.** An order to stand still that comes while a task loads is kept, and the task's own thread delivers it. At a detach the node lets the load end, and then takes that order back. The first delivery in a process gives up Python's lock. So the word to go on could come first and find nothing to end, and the order then held for good.

**Wrong guesses.** The node's guards were read first, for one that outlived its session.

**Fix.** A worker notes the latest word. It skips an early order that was taken back, and looks again after delivering one. To keep later messages waiting until the early ones are done was weighed, but a thread that parked meanwhile would never hear the word to go on.

**Left.** By reading, an early message about the task's clock can be overtaken in the same way. That has not been seen.

**Test.** The same one, unchanged: none of 1,000 such runs hung. No test forces the race.
