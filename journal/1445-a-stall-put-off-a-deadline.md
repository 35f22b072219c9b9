# A stall let children start after their parent's deadline

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. A node stalled for 1.9 s as a task reached it. A child of that task started 1.4 s after the client had `DeadlineExceededError`.

**Cause.** A node counts the time that is left from when it reads the task. The owner's word that it was late corrected the attempt, but not what that had launched.

**Fix.** The word passes on to its children, and down its trail. It also goes to an original attempt whose backup is withdrawn, which used to be interrupted as if cancelled.

A second model found that the children of an earlier attempt still started. The owner now tells those attempts' trails too. An attempt that was lost with its node leaves none.

That case's test then failed in 2 runs of 20, with a value in place of the error. The deadline had ended the task's `wait`, and its result beat a starved client's timer, as an exception did in [1443](1443-a-cancel-missed-late-work.md). A value after the deadline now counts as late too.

**Test.** `test_a_nodes_stall_does_not_put_off_the_deadline_of_its_tasks_children`.
