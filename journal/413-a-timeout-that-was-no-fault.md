# An adoption forgave a child's own timeout

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A child hung and timed out after 3 s, and its retry returned at once. Its parent was paused and adopted, and then met a deadline of 2.5 s.

**Cause.** An adopted task is not charged for earlier faults, and each timeout that a retry then beat was put down to one: the attempt may have been waiting for a silent machine.

**Fix.** An attempt's last word says whether it was in its own code, with no stall of its node and no time lost in its waits. The timeout is then the program's own, as an exception is.

**Left.** An attempt that times out in a wait is still excused. The machine that it waits for through other tasks may be silent, and its own node cannot know.

**Tests.** `test_an_adopted_task_brings_along_its_childs_own_timeouts` in `tests/debugger/test_time_after_faults.py`. Its first case had asserted the bug: it let a sleep stand for a fault, and expected "in time" of a program that is
late with no debugger. The test after it now has a real stall.
