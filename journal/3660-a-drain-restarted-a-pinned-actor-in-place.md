# A drain restarted a pinned actor in place

Subject: Actors and resources

**Found** by a model tester. An actor with `soft=False` was restarted on its draining node until it had no restart left, and the drain never ended.

**Cause.** A hard pin admits a draining node, as a task there may be waiting for it.

**Fix.** A restart waits for that node's next life, and the actor ends if the node leaves for good.

**Test.** `test_a_drain_ends_one_that_may_run_nowhere_else`.
