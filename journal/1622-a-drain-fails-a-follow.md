# A drain fails a follow

Subject: Adoption and second copies

**Found by** a model's [check of pauses](1306-a-check-of-pauses-beside-deadlines.md). A clean drain of a node that had once borrowed the ref gave a waiting `follow` `MachineLost`.

**Cause.** A step's set of machines only grows, and the session took any leaving for a loss.

**Fix.** A node that has drained has finished its tasks, so it has no reader, and leaves the set. One at which the result was armed stays in it: the step would go with that node, and never end.

**Test.** `test_a_follow_outlasts_the_drain_of_a_node_that_once_had_the_ref`.
