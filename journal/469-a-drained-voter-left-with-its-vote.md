# A drained voter left with its vote

Subject: Membership and draining

**Found by** a model, testing from outside. Three voters of eight nodes were drained while the store took over two minutes to reach the spares. All three commands succeeded, and the five nodes that stayed had no majority. With two nodes, the only copy left. 0.4.0 does the same.

**Cause.** A drain is allowed if enough nodes *can become* voters. But the wait for that had a limit of 120 s, and ended at once if the node's lease lapsed.

**Fix.** A voter that the majority needs stays for as long as a node without a vote is there to take it, and logs why. Other voters keep the limit.

| option | verdict |
|---|---|
| No limit for any voter | One spare with a full disk would hang every drain, though the majority is safe |
| Fail the command at the limit | A drain cannot be called off, so the node would leave all the same |
| Wait with no lease too | When a whole cluster is stopped, the last voter would wait for nodes that are gone. It allows 10 s |

**Cost.** If no spare can take the store, the drain waits until one can, or until a signal ends it.

**Test.** `tests/control/test_shortages.py::test_a_voter_that_the_majority_needs_drains_only_once_it_has_a_successor`. It takes 130 s, as the limit has no option.
