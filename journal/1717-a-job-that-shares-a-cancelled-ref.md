# A job that already waits for a cancelled job's ref (open)

Subject: Scheduling, retries and cancelling

**Found by** a model, while it mended [1711](1711-a-cancel-spoilt-later-jobs.md). A module keeps a pending ref, and a second job waits for it. The job that launched its task is cancelled, and the second job's saved result is `TaskCancelledError` too.

**Cause.** A task belongs to the job that launched it, whoever reads its ref. Retiring the process protects only the jobs that come later.

**Why it is open.** No fix was built. Sparing every task whose ref a process keeps would let a cancel miss work, as a running parent holds its children's refs in just that way.
The fix left to try is to retry a task that reads another job's cancel through a ref that it was not given, as one is that reads a lost ref. The outcome would have to name its job.

**Test.** `test_a_cancel_spares_a_job_that_already_waits_for_a_kept_ref` is expected to fail.
