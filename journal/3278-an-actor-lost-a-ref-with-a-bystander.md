# An actor lost a ref with a node that had only passed it on

Subject: Actors and resources

**Found** by model testers. A task handed a client's ref to an actor and ended. The loss of that task's node lost the ref, and its drain never ended. `kill` of a handle that had come that way reported success and did nothing.

**Cause.** A node lends a client's ref in its own name, so that borrowers do not all turn to the client. A task's retry mends the loss, and an actor has none.

**Fix.** An actor's node asks the lender whose each ref in a call's or the constructor's arguments is, and borrows from the client.

**Cost.** A message for each delivery that holds another node's refs. A copy on the lender no longer outlasts the client by luck.

**Left.** Refs that an actor finds in a value that it fetches are not asked about.

**Test.** `test_a_drain_ends_for_a_clients_ref_that_only_passed_through`.
