# A task with no retries failed for another job's node

Subject: Refs and large values

**Found by** a model, and left in [1508](1508-a-wait-for-a-lost-ref.md).

**Cause.** A node borrows a ref from whoever first brings it, and named only that peer to its tasks' children. If that was lost, the node itself turned to the lender of a live attempt. A child's node knew of no other.

**Fix.** A child gets a second loan, which names its own launcher's lender.

Naming only that lender was rejected by reading: it keeps the ref only while the launcher lives, so a child that outlives its parent could lose the ref with no fault. Lending in the node's own name could make two nodes turn to each other.

**Left.** A ref inside a fetched value has no loan of its attempt's, so it still costs a retry.

**Test.** `test_a_task_with_no_retries_keeps_its_ref`.
