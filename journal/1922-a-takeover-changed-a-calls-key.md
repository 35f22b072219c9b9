# A takeover changed a call's key

Subject: Adoption and second copies

**Found by** an existing test, in a build that was never released. After a saved job's owner died, the retry did not adopt the paused task.

**Cause.** a6077770 put the moment at which a job began among its calls' options, and resets it at a takeover. A call's key covers all its options but the origin.

**Fix.** The key leaves that field out too.

**Test.** `test_a_task_that_a_saved_job_had_returned_outlives_the_jobs_owner`.
