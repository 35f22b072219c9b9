# "Cancelled", while an attempt ran on under an evicted node

Subject: Restarts, backups and recovery

**Found by** a model, and left in [1530](1530-a-cancel-under-a-frozen-node.md). A node's process was frozen and evicted. A later `cancel` ended the retry and succeeded, while the first attempt wrote on.

**Cause.** An eviction was taken for a death.

| option | verdict |
|---|---|
| The fork server stops its workers while the node is stopped | It misses a node that is cut off, or whose whole process group is stopped. Not built |
| Doubt every cancel after any eviction | One dead machine would fail the cancels of all long jobs. Not built |
| **Doubt it only for jobs that were on a node which nobody saw end** | Chosen |

**Fix.** The voters knew already whether a node's port had closed, and the eviction now records it. Each owner notes whose tasks were on a node as it fell silent, until that name joins again.
The command asks for those nodes, names them and fails, as it does for a node that is silent during the cancel. `job.cancel()` still returns `True`.

**Cost.** One more round of questions. After a machine really dies in silence, the cancel of a job that had a task there fails too, though it has ended everything.
A saved job that changed owner counts as having been on each node that was lost in silence in the five minutes before.

**Left.** Nothing can end that attempt until its node wakes. The note is lost with the task's owner: `test_a_cancel_names_a_frozen_node_though_the_tasks_owner_has_died` is expected to fail.

**Test.** `test_a_cancel_names_an_evicted_node_on_which_an_earlier_attempt_may_run_on`.
