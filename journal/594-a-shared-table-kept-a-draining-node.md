# A client's shared table kept a draining node for ever

Subject: Membership and draining

**Found by** a model, testing the change that makes a drain wait for loans. Steady nested jobs read one value that their client had `put`, and about one drain in four never ended. 0.4.0 left after 5 s.

**Cause.** A node lends a client's ref in its own name. A borrower keeps its first owner while any task there holds the ref, and tasks that overlap always do. It looked for another owner only once, as the news of the drain came.

**Fix.** Each new attempt's loan is also a chance to turn from a draining owner. Loans that come with a result are not used so: only an attempt's ancestors are sure to keep the ref until the new owner has heard.

That alone passed its test, and the program that had found the bug still hung. A borrower that had ever asked for the value counted as still waiting for it, and never turned. The test's tasks now read the value first.

**Test.** `test_tasks_that_overlap_do_not_keep_a_node_for_their_clients_ref` in `tests/cluster/test_drain.py`.
