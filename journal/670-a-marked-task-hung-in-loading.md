# A marked task that hung in loading never timed out

Subject: Holds, timeouts and races

**Found by** a model, testing the fix of [337](337-a-timeout-that-never-began.md). A task with `timeout=1` hung as its argument was unpickled. Unmarked, it timed out after 16 s. Marked, it never did.

**Cause.** Every marked attempt was excused from the limits on loading, in case it had been stopped there.

**Fix.** Only one that has stopped or waited is excused. One that does so and then hangs in its loading still has no limit.

**Test.** `tests/debugger/test_loading_limits.py`.

**An unmarked task too.** A model then found that one whose argument waited for a paused task was timed out by that limit. Now any attempt that has waited for a paused task is excused, at the same cost.
Setting the alarm again after the pause would keep a limit, but the node does not keep its length.
