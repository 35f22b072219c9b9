# A late job spoiled the next job with its key

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. A job missed its deadline, and its task ran on past the retention. The next job with that key had `ObjectLostError` saved as its result.

**Cause.** The two have one task id. The old task was abandoned only after the new result had been made, and so failed that one.

**Fix.** The old task goes first. The new job's attempts are numbered on from the old one's, because the old verdict may be on its way, and would pass for the new job's value.
Waiting for the old attempt's last word was rejected: an abandoned attempt sends none, and a paused one sends it late.

**Tests.** `test_a_late_job_that_runs_on_does_not_spoil_the_next_with_its_key`, and the scene `a_late_jobs_value_is_not_taken_for_that_of_the_next_with_its_key`.
