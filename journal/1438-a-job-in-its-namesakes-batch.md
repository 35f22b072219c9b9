# A job that shared a batch with its namesake's result never started

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code. No real run has shown it.

**Cause.** A result is sent again if its receipt is lost. If it had expired by then, a new job with its key could be stored by the same batch. The node took that job to be running already, and then struck it off with the old one.
If that receipt was lost too, the repeated batch could store the old result for the new job.

**Fix.** A batch ends before the `Save` of a job whose `Finish` is in it. Mending the bookkeeping of receipts would have left the second fault.

**Test.** `a_job_is_not_saved_in_the_batch_that_ends_its_namesake`, in `crates/control`.
