# Results were thrown away with no fault

Subject: Actors and resources

**Found** by a model tester. A task took an order from an actor and returned it, was run again, and two of five orders vanished. A method that returned a shared ref to a second client ran 25,000 times. One dead handle failed every result that held it.

**Cause.** A result that leads to a lost ref is discarded, so that a retry can make the ref again. Three things passed for such a loss: another client's ref, whose lender answered `Unknown` for 5 s; a ref whose first caller was a client; and a handle with no owner. And a method's retry mends nothing, as the actor keeps the same ref.

**Fix.** `is_worth_another_attempt` is the one test, at the executor and at the client. It is never true of a method, a handle, or a ref that another client made, which can only have come through an actor. A lender refuses the title of a client's ref, and of one that a live client has inherited. The client does not judge again a ref that was lent as lost. Any such ref raises where it is read.

**Cost.** A task that returns the handle of an actor that was lost with a machine is no longer retried for that.

**Left.** A task that *reads* a lost ref is still retried, and so is one that returns a lost ref which a stranger's task made, as an id does not name that task's client.

**Tests.** `tests/runtime/test_results_are_kept.py`.
