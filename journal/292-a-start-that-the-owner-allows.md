# Tasks paid for machines that were dead before they were sent

Subject: Scheduling, retries and cancelling

**Found by** models, testing from outside, in three forms.

- After a plain `down` and `up`, up to 42 of 60 queued saved jobs with `max_retries=0` had `WorkerCrashedError` stored, and had never run. The first nodes to rejoin sent them to lives from before.
- When 35 of 40 nodes died at once, retries went to nodes that were dead too, and over half of the tasks with one retry failed.
- A drained node left while a task's argument was still arriving.

**Cause.** An owner could not tell whether a lost node had started an attempt, so it always assumed that it had.

**Fix.** A retry, a backup and a task with no retries wait at their node until the owner has answered their arrival. If the node is lost first, the attempt cannot have run, and goes elsewhere free.
That is bounded, to 32 times and 64 MiB of arguments, in case it is the task's own message that fells each node. Marked work keeps its own protocol.

| option | verdict |
|---|---|
| Charge nothing if the `Run` was never acknowledged | It may have run, with only the acknowledgement lost. `max_retries=0` must mean once. |
| Have a node wait for some seconds after it starts | It mends one form, by a guess at how long evictions take. |
| Ask only of a node that has never been heard | The dead rack's nodes had been heard. |
| Ask for every task | A round trip for all work, to save a first retry that is there to be spent. |

**Cost.** One round trip to the owner for each such attempt, which for a far client is its latency. Ordinary first attempts pay nothing.

**Left.** A task that was queued on the lost node had been allowed to start, and still pays.

**Test.** `test_a_task_that_was_sent_to_a_dead_node_needs_no_retry` in `tests/runtime/test_task_placement.py`.
