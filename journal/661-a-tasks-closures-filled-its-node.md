# A task's closures filled its node

Subject: Memory

**Found by** a model, reading the fix of [650](650-queued-states-filled-the-client.md). A task that launched a new closure of 8 MiB in a loop was never blocked, and its node kept them all.

**Cause.** A task's ration, and its node's limit of 512 MiB, counted only arguments.

**Fix.** A closure that a task has made counts as an argument of its first call, in the ration and at the node.

650 rejected this for clients, as the first call may end before others that keep the closure. A client's sweep is more exact, but on a node it cannot tell what paused work keeps,
and a pause would block other jobs. A charge on one call moves with that call to the allowance for paused work. What it misses is a closure whose first call has ended while later ones wait.

**Cost.** A task with over 512 MiB of closures in unfinished children now waits, as it does for arguments.

**Test.** `test_a_task_that_launches_large_closures_blocks` in `tests/runtime/test_task_floods.py`.
