# A cancel stopped at a node that had left

Subject: Scheduling, retries and cancelling

**Found by** a model, reading the fix of [336](336-cancel-missed-a-grandchild.md). A task's parent and grandparent had ended, and the grandparent's node was drained. A cancel of their ancestor missed the task.

**Cause.** The trail that led to it went with that node.

**Fix.** A trail's owner also hears of the nearest trails below it on other nodes. If it loses the node in between, it takes them over, and passes on a cancel that it has had meanwhile.
They then tell it of theirs, so a rolling restart can take the nodes one by one.

| other option | verdict |
|---|---|
| Tell every node to cancel the job's trails that have lost their owner | That would also end tasks beside the cancelled one. |
| Keep every trail at the nearest live ancestor | Each link of a chain of 10,000 tail calls would climb the whole chain. |

**Not covered.** Two nodes that are next to each other on the way, lost together. `job(id).cancel()` needs no trail.
The expected failure is `test_a_cancel_reaches_below_two_nodes_that_were_lost_together`. Telling an owner of two levels would only move the limit to three nodes, and was not built.

**Cost.** One small message for each trail on another node whose parent ends before it is cleared.

**Test.** `test_a_cancel_reaches_below_a_node_that_has_left` in `tests/runtime/test_task_leftovers.py`.

A second model reviewed the change that freezes both nodes before the test kills them. It loosens nothing: the check is the same, and the two losses now come together.
