# A cancel goes by trails where they are whole, and by lineage elsewhere

Subject: Scheduling, retries and cancelling

**Problem.** A cancel followed launchers, and five bugs came of that: [1440](1440-a-cancel-missed-a-returned-ref.md), [1441](1441-a-cancel-missed-an-earlier-attempt.md), [1442](1442-a-cancel-ended-another-jobs-task.md), [1443](1443-a-cancel-missed-late-work.md) and [1444](1444-a-cancel-missed-deep-tasks.md).
A launcher is whoever holds a task's ref now. It need not be who caused the task.

| option | verdict |
|---|---|
| Tell every node of every cancel, and delete trails | Not built. Each cancel would cost 800 messages and 800 searches. The debugger's clocks and a client's shutdown use trails too |
| Cancel along each earlier attempt's trail | Not enough. A lost attempt leaves none, and a late task has no record |
| **Lineage says what is ended. Trails are the cheap way there, and any doubt about them tells every node** | Built, in `executor/strays.rs` |

Nodes are told only once the task has failed. Sooner, a parent could catch its child's cancellation and return a value. For the same reason they end only tasks whose parents have ended.
Cancels of 100 ms share a message, or a mass cancel after a lost node would have each node search its tasks once for each.

A cancel's keywords now travel inside it. They had their own message and their own routing, which is deleted, as is the special case for a cancel that was lost with its node. That one took a late task for a cancelled one.

Nodes do not remember these cancels. Work that comes back has a live owner, which was cancelled itself. A node that is cut off just then, and is not evicted, can miss the message. That is by reading, and has no test.

**Cost.** The cancel of a task that is late, or has had another attempt with descendants or on a lost node, is a message to every node.
