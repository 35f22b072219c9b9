# Attaching to a job that waits for another job's ref

Subject: Adoption and second copies

**Found by** a model, testing 7fa9dcc3. A saved job had returned a pending ref that a module kept, and one of its own tasks still ran. `attach` raised `MachineLost`, and a catch dropped its match.

**Cause.** The job's owner had none of its tasks, and said that it had ended. The session then waited for a result to be stored.

**Fix.** A job with no result can be attached. Its tasks used to show whose it was, so the owner now remembers the session that it has stored with the job.

**Test.** The scene `a_saved_job_that_waits_only_for_another_jobs_ref_can_be_attached_by_one_session`.
