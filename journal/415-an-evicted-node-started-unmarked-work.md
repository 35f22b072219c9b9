# An evicted node started a task whose retry had been caught

Subject: Attach, catch and a session's life

**Found by** a model, in the simulation and then on real processes. A task was queued on a node that was cut off and evicted. A catch took its retry. A slot came free on the old node, which started the first attempt.

**Cause.** [The fence](409-a-marked-task-started-on-an-evicted-node.md) covered only marked attempts, and this one was sent before any debugger knew of it.

**Fix.** A node with no lease starts a task only within a second of an answer from the peer that would retry it (`runtime/src/executor/fence.rs`). That is the owner of the task, or of its nearest ancestor that came from elsewhere.
With the voters down the owner answers, and tasks run on. With no debugger it spares a queue's worth of second runs.

| option | verdict |
|---|---|
| Fence only while a catch is set | An attach can come after the cut, and a debugger would change what production does. |
| Ask the owner for each task | With no majority, every task would wait for a round trip. |
| Leave the task at the head of its queue | One silent owner would hold up all of its client's other tasks. |

**Cost.** A clock reading for each start. With no majority, a task waits while its owner is silent, and a busy node asks each owner twice a second.

**Left.** An attempt that had started runs on, and so does one that starts in the 2.5 s before the lease ends, beside a backup. So does a saved job on its owner's own node, as only the voters could speak for it.

**Test.** `test_an_evicted_node_starts_no_attempt_beside_the_caught_retry` in `tests/debugger/test_cut_off_nodes.py`, which was an expected failure.
