# A drain after a signal recorded nothing

Subject: Membership and draining

**Found by** a model, as an operator. `hopstep drain` succeeded for a former voter that `SIGTERM` had stopped. After the next full stop, saving waited for that node.

**Cause.** For a node that was down, the command only checked the others' copies.

**Fix.** It now has the voters store that the node has retired. While saving already waits for that node, it fails and says so.

The node is down, so its folder gets no `drained` file, and would still take a token. The manual says to give it none.

**Test.** `test_a_voter_is_not_awaited_once_a_drain_says_that_it_has_left`.
