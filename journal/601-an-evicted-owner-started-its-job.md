# An evicted node started a saved job of its own

Subject: Adoption and second copies

**Found by** a model, reading [the fence](415-an-evicted-node-started-unmarked-work.md), and then shown on real processes. A job was queued on the node that owned it. That node was cut off, the job got a new owner, and a catch took it. A slot came free on the old node, which started the job too.

**Cause.** The fence asks the peer that would retry a task. For a saved job that is the voters, and nobody was asked.

**Fix.** A saved job's top-level task starts only on a node that has a lease.

| option | verdict |
|---|---|
| Fence all the job's tasks on its owner | With the majority down, a running job's `get` of a local child would time out, and that would be saved. |
| Take any other node's answer | Two nodes can be cut off together. |

**Cost.** With no majority, a saved job that has not started waits. Its result could not have been saved or read before the majority's return anyway.

**Left.** A top-level task that had started runs on, and so do the children that it runs on its own node.

**Test.** `test_an_evicted_node_starts_no_saved_job_of_its_own_beside_the_caught_retry` in `tests/debugger/test_cut_off_nodes.py`, which fails on 0.4.0.
