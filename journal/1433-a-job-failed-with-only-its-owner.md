# A job failed when only its owner was lost

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. The node that had accepted a job was killed. A task with no retries then read a stored argument, and `WorkerCrashedError` was saved. 0.5.0 started the job again, and was right.

**Cause.** The next owner [took the attempt over](1051-a-job-outlives-its-owner.md), but lent again only the refs at the top of its arguments, and only to the top task's node.

**Fix.** It lends the refs at every depth. A saved job's task that meets a lost ref and has no retries now has its parent retried, as when its argument is known to be lost. If that reaches an attempt that was taken over, the job starts again at no cost in retries.
Passing the new loans down to running children was not built. A parent that has ended breaks that way, so the restart would be needed all the same.

**Cost.** In a saved job, a task with `max_retries=0` whose ref is lost can be launched again by its parent's retry.

**Test.** `test_a_stored_argument_is_read_with_no_retry_left_after_the_owner_is_lost`.
