# A drain lost a task that nobody waited for

Subject: Refs and large values

**Found by** a model. `quote` launched `rate` and `book(rate)`, and returned the pending `rate` to a task on another node, which dropped it and ended. That node was drained, and `book` never ran.

**Cause.** The node stayed a later owner, whose receipt the value waits for. One that has gone counts as having lost the value, since it may have passed the ref on.

**Rejected, on paper.** The finder proposed to forget a later owner when it repays its last loan. But a node that fails the ref by itself, for a deadline or for lack of room, repays too. The ref would then have two values.

**Fix.** A node that drops the last pending result of an inherited call says so, with the `GiveUp` that a closing client sends. The earlier owner forgets it, unless it has lent it the ref again, or awaits another owner too.
Waiting for the last result keeps all of a call's results from one run.

**Cost.** One small message for each result of such a call. The format is unchanged, and an older node ignores the message.

**Left,** by reading. A client that drops such a ref and is killed still takes the value along. So does a node that was one of two later owners.

**Test.** `test_a_drain_spares_a_pending_ref_that_the_node_has_dropped`. Both cases failed before.
