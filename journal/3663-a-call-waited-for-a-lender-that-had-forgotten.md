# A call waited for a lender that had forgotten its actor

Subject: Actors and resources

**Found** by two of 20,000 of [the new seeds](3650-tasks-and-actors-that-call-in-the-simulation.md), as a handle that was never freed.

**Cause.** A node had asked the handle's lender where the actor was, and then [turned to the client](3652-refs-that-an-actor-finds.md). The lender was repaid, and forgot the handle together with the question.

**Fix.** A node that turns asks the client.

**Test.** Seeds 1,000,009,554 and 1,000,018,243 of `refs_that_pass_through_actors_keep_their_values`.

**Two more of those seeds break a rule, so the long test fails.** In 1,000,012,906 an actor loses a ref that waits for a killed client's receipt, which is [open](2924-a-killed-clients-refs-a-third-time.md).
In 1,000,012,362 a task with a standby is abandoned as a channel is lost. It seems to end with the actor that had it, as it should, and then the rule is too strict.
