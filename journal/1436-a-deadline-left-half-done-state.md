# A missed deadline left half-done state for later tasks

Subject: Scheduling, retries and cancelling

**Found by** a model's review of [1091](1091-state-checked-a-third-time.md), which mended this for cancels and only noted it for deadlines. A task was filling a lazy table when its `get` raised. Later tasks in that process summed half the table.
A module that had cached the ref of a late child likewise gave its error to tasks with no deadline.

**Cause.** The process was kept, to save a fork. But a deadline's error comes out of any wait, in code that never asked for one.

**Fix.** A process takes no further task once a wait has given it a deadline's error, or if it holds the ref of a child that goes late for an ancestor.

The first fix knew only of the process that had launched the child. A second model found that one to which the ref had been returned was kept, so owners now note those too.

**Cost.** A fork for each late parent. A late task that waits for nothing keeps its process. With `hopstep bench --rush 5 --duration 10 --nodes 3 --workers 1 --sessions 0`, the work that ended in time was 107% and 103% of saturation before, and 100% and 102% after.
Those are alternating runs of development builds on a busy host, where saturation itself varied by a quarter.

**Tests.** `test_no_task_finds_the_table_that_a_deadline_left_half_filled`, `test_a_process_that_keeps_a_ref_which_has_gone_late_is_not_used_again`.
