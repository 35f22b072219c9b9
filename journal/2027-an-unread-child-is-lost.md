# An unread child is lost with its ended parent's machine (open)

Subject: Scheduling, retries and cancelling

**Found by** a model, in a recorded run. A task launched a child and returned without its ref. The parent's node was killed. The child was ended on its own node, with no retry and no error.

**Cause.** Only the parent's node owns the child. Its executor takes a lost owner's work to be retried from above, and nothing retries a parent that has returned.

No fix was built. These were weighed by reading:

| option | verdict |
|---|---|
| Let such a child run on | The executor cannot tell it from one whose parent is being retried, unless each parent's end sends a message. It misses children that were queued or on the lost node |
| Pass unfinished children up with the verdict | It is the whole fix. It changes what a client's exit waits for, when a saved job is over, and the cost of each such return |

**Test.** `test_an_unread_child_outlives_its_ended_parents_machine` is expected to fail.
