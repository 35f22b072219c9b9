# A table of shards kept a draining node

Subject: Membership and draining

**Found by** a model, testing the fix of [594](594-a-shared-table-kept-a-draining-node.md). A client's `put` value held another ref, and overlapping tasks read both. An idle node that had once relayed them never finished its drain. 0.4.0 left after 6 s.

**Cause.** A borrower turned from a draining node only for the refs that a new attempt was lent. The inner ref came with the value, in the relay's name, and lived as long as that did.

**Fix.** During a drain, a new attempt's loan also has its node look inside the value. It asks that loan's owner to offer the refs that it finds on a draining node. The owner lends those that it has from no other node.
If it has never read the value, it fetches it, and answers when it is asked again.

| other option | verdict |
|---|---|
| Turn the inner refs with the outer one | The new owner may never have read the value, and a ref that it does not know reads as lost. |
| Fetch the value again, for its loans | A table of gigabytes would travel for each try. |
| Have the draining node send its borrowers to the client | They may have no route to it, and a failed channel loses the ref. |

**Cost.** During a drain, each node walks each such value twice a second.

**Test.** `test_nor_do_they_for_the_refs_inside_its_value` in `tests/cluster/test_drain.py`.
