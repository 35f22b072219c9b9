# A restart forgot a silent node

Subject: Operating and security

**Found by** a model tester. A frozen node was evicted, and the only other restarted. `cancel` said "Cancelled", and the retry ran beside the old task.

**Cause.** For five minutes, a node that was evicted in silence counts for any job, but only with nodes that saw it go. The roster does not say how old an eviction is.

**Fix.** The oldest live node also counts those that it has not seen go, for its own first five minutes. If every node did so, a cluster of spot machines would nearly always have a new node that is in doubt about an old loss.

**Cost.** After all nodes have restarted and a silent one stays away, cancels are in doubt and retries need `--force` for five minutes, however old that loss is.

**Test.** `test_a_retry_knows_of_a_silent_node_after_the_others_restart`.
