# A cancel was lost with its task's node

Subject: Scheduling, retries and cancelling

**Found by** a model, testing from outside. A client cancelled a task whose node had just stalled, and which waited on a ref that its child had returned. `get` said cancelled, and that ref's task ran to its end on a sound node.

**Cause.** The only way to the child's [trail](336-cancel-missed-a-grandchild.md) was on the evicted node.

**Fix.** If a client loses the node of a top-level task that it has cancelled, it tells every node that the job is over, as [a shutdown](665-work-outlived-its-client.md) tells some.

**Still open,** for a cancel of part of a job. The nodes cannot tell which of the job's trails were below that task, and ending one that was not would lose a result.
The owner would have to be told of every trail below each live task, as it is [below an ended one](664-a-cancel-below-a-node-that-had-left.md), and of each one's end. That is two more messages for every child that returns a ref,
in every program, and it was not built.

**Cost.** One message to each node, for each node that is lost with a cancel unanswered.

**Tests.** `test_a_jobs_cancel_is_not_lost_with_its_node` in `tests/runtime/test_task_leftovers.py`, and the expected failure `test_a_tasks_cancel_is_not_lost_with_its_childs_node`.
