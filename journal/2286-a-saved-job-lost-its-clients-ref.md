# A saved job failed when its client shut down

Subject: Refs and large values

**Found by** a model, first in a recorded run. A client gave one `put`, inside a list, to a plain job and to a saved job, and called `shutdown()`.
The saved job had `max_retries=0`, and stored `WorkerCrashedError`, though the value was in the store. With retries it ran twice.

**Cause.** A ref's owner on a node is whoever brought it first. That was the node that stood in for the client in the plain job. It lived on, and answered the fetch with "lost".
A node turned to another owner only when it lost the channel to the first.

**Fix.** On such an answer, a node turns to the owner that a live attempt of a saved job was given for the ref. It first drops its attempts' loans that name the one that has answered, so two owners that have both lost the ref are not asked in turn for ever.
Only saved jobs count, as only they have a value that outlives the client.

**Cost.** A lost ref that was offered by two owners costs a look through the node's attempts, and one more fetch.

**Test.** `test_a_saved_job_keeps_a_ref_that_a_plain_job_had_first`, for the job's own task and for its child. Both failed before.

**Left.** Another model found that the fix sees only live attempts. A child whose saved parent has returned is still lost, in `test_a_saved_jobs_child_gets_a_ref_that_a_plain_job_had_first`. And a suspended client answers nothing, so the job waited 63 s. No fix was built for either.
