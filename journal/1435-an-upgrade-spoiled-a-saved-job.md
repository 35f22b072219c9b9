# An upgrade of the nodes became a saved job's result

Subject: Scheduling, retries and cancelling

**Found by** a model's review of the documents, which admitted it. An unfinished job got an error for its result if the nodes came back with another minor Python, or another version of a package.

**Cause.** Another Python was the task's own exception. Another package was one once every node had been tried.

**Fix.** Another Python now makes a node unfit, as a package does, so any task tries the other nodes. A job that has changed owner, and whose function has not been called, never fails for it. It is offered again every 10 s, and says so to those who wait.

Making every job wait was rejected. A client with the wrong Python would hang, where today it is told at once. Nor does a function that has begun wait, as its first lines would run every 10 s.

**Left.** A package that only a helper function or a child imports still gives the job `VersionMismatchError`.

**Test.** `test_a_saved_job_waits_through_an_upgrade_for_a_node_that_fits` changes a package. Python itself was tried in one run: a job from 3.11 waited on nodes with 3.14, and gave its value once they had 3.11 again.
