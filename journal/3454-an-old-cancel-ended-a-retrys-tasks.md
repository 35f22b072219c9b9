# An old cancel ended the tasks of a retry

Subject: Saved jobs and their store

**Found by** a model tester. After `cancel --user`, a retry came through a node that had started since. Its children on the other nodes were cancelled, and it saved 100 for 300.

**Cause.** Nodes bar the tasks of a cancelled client for 5 s, and for two minutes if it did not answer, as one that has exited does not. A retry keeps its first client's id. Each node has its own bars, so one could accept a job whose tasks the others refused. The short bar had the same flaw, as it ends at different times.

**Fix.** A bar stops a saved job as a whole, where it is submitted or assigned, and never its single tasks. The cancel itself still ends those, and one that is on its way is followed by its parent's abort.
The long bar is for what has waited in the absent client's channel, so it no longer refuses a retry, or what a saved job submits.

Giving the retry a new client id was rejected, as that id is the namespace of its actors. So was sending every node the ids of the cancelled jobs, which can be very many.

**Tests.** `test_an_old_cancel_spares_the_tasks_of_a_retry` and `test_a_job_can_be_retried_after_a_cancel_of_its_frozen_client`.
