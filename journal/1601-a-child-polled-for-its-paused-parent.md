# A child polled for its paused parent

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). A child waited for a file that its paused parent was to write. Its inherited deadline passed. With `timeout=`, the parent was charged for the child's time.

**Cause.** Holds go only up, so the child counted the pause as its own work.

| option | verdict |
|---|---|
| Stop every inherited deadline in the pause | Not built. The parent is still charged for the slow child afterwards |
| Stop every descendant's clock | Not built. Real work would take no time |
| Count polls below any pause | Not built. A child's loop of retries would stand still whenever its parent is at a breakpoint |
| **Count polls below a paused task that has a timeout or a deadline** | Chosen |

The paused attempt's node tells its running children every 0.1 s, and they tell theirs. Their polls then take no time, as a parent's do. The word lapses after a second, so no fault leaves a clock stopped.
A child with a limit of its own keeps to it. Only 64 children of each task are told.

**Still open.** If the parent has only a `get(timeout=)` after its pause, the child's polls count (`test_a_child_that_polls_for_its_paused_parent_is_in_time_for_its_get`).

**Test.** `test_a_child_that_polls_for_its_paused_parent_uses_up_no_limit`.
