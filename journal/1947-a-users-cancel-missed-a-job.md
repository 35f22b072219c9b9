# `cancel --user` missed a saved job

Subject: Refs and large values

**Found by** a model that tested 7fa9dcc3 from outside. The job had returned another job's pending ref, and its result was saved with that ref cancelled.

**Cause.** A user's jobs were found by their owned tasks, and this one had none left.

**Fix.** Jobs whose results are being gathered count too.
The finder's script already passed with [1942](1942-another-jobs-cancel.md), as the job was retried and then refused. So the test's job has no retries.

**Test.** `test_a_users_cancel_ends_a_job_that_has_returned_another_jobs_ref`.
