# "Cancelled" behind a firewall

Subject: Scheduling, retries and cancelling

**Found by** a model: a node's firewall began to reject connections with resets. The node was evicted, and `cancel` succeeded, while the first attempt still wrote 7 s later. It had ended by 14 s.

**Cause.** A refused port counts as a dead process, so that eviction does not note that [tasks may run on](1830-cancelled-under-an-evicted-node.md).

**Open,** with `test_a_cancel_names_a_node_behind_a_firewall`, which needs `nft`. From outside, such a node looks just like a killed one.
A cancel could wait, or fail, for the 20 s that the node takes to end its tasks, and would then do so after every real crash too. That needs the time of an eviction in the store, and was not built.
