# A pause times out the caller of a parent that polls (open)

Subject: Holds, timeouts and races

**Found by** a model, checking the manual from outside. 0.4.0 has it too. A task with `timeout=4` waits for a parent, which polls its child with `wait(timeout=0)` and a sleep, or looks for the child's file.
With the child paused for 7 s, the first task raises `TaskTimeoutError`. It returns with no breakpoint, and also if the parent uses `get`.

It showed as the control of another test: eight timed ancestors should have been spared, and were not. The first guess was that the [bound of eight](414-an-ancestor-beyond-an-ended-parent.md) was wrong, but two were enough, in marked work too.

**Cause,** by reading `agent/src/race/uncharged.rs`. The parent is in its own code, so its clock runs. Its own timeout is spared that time, but its caller is [charged for the wait](567-a-poll-that-ran-a-task-at-each-turn.md), as for one on unrelated work.

**No fix was built.** To spare every wait on an ancestor of a paused task would let a slow parent's caller meet a deadline that it would miss, as in [659](659-a-poll-that-gave-up-was-charged.md).

**Test.** `test_the_caller_of_a_parent_that_polls_a_paused_child_is_not_charged`, an expected failure.
