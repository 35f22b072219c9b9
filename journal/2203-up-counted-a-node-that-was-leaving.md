# `up` counted a node that was leaving

Subject: Scheduling, retries and cancelling

**Found by** a model, testing from outside. After `SIGTERM` to a busy node, `hopstep up` said "3 nodes serving". That node took no work, and soon ended.

**Cause.** `up` counted each member that was up, and one that drains is.

**Fix.** It fails at once, and names the node. It does not wait, as a drain lasts as long as its tasks. Nodes that it has started run on.

**The first fix made a bug,** which another model found. It left before `up` had noted `--workers`, so the next `up` started the node with the old number. The options are now noted first.

**Test.** `test_up_does_not_count_a_node_that_is_leaving`.
