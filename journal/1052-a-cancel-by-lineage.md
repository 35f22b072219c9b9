# A cancel finds descendants by their lineage

Subject: Scheduling, retries and cancelling

**Problem.** A cancel follows trails to the tasks whose parents have ended. It missed them if the cancelled task's node was lost just then ([669](669-a-cancel-was-lost-with-a-node.md)), or two nodes on the way ([664](664-a-cancel-below-a-node-that-had-left.md)).
Both come of one thing: a node could not tell whether a task of its own was below the cancelled one.

| option | verdict |
|---|---|
| Tell owners of more trails | Messages in every program, and it only moves the limit. Not built. |
| A Bloom filter of ancestors | A false match would cancel a task that is wanted. Not built. |
| All ancestors in each task | A chain of 10,000 would carry 400 MB. Not built. |
| **Eight bytes for each of the outermost 16 ancestors below the top** | Built. |

A trail that loses a node below it is broken, and says so up to the nearest live attempt. A cancel that meets a broken trail, or loses its task's node, is told to every node. This replaces a client's like message for whole jobs.
Trails stay, as they spare the usual cancel a message to every node.

**Cost.** One byte for a task at depth 0 or 1, and eight more for each further level. From depth 4, an allocation.

**Left.** A cancelled task that is over 16 deep has the old limits: `test_a_deep_tasks_cancel_is_not_lost_with_its_node`.

**Tests.** The two expected failures now pass, in `tests/runtime/test_task_cancel_lost_nodes.py`. The first also checks that a task beside the cancelled one is spared.
