# Calls started out of order after a lost majority

Subject: Actors and resources

**Found** by a model tester. Call 412 started before calls 0 to 411.

**Cause.** With no lease a mailbox sends its calls back. A later one that was on its way was taken, and the lease then returned.

**Fix.** The mailbox shuts out each caller whose calls it sends back, and says so. The caller opens it again once all its calls have returned, as for a new instance.

**Test.** `a_call_that_is_on_its_way_does_not_pass_those_that_were_sent_back`.
