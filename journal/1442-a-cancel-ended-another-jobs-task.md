# A cancel ended another job's task

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. One job cached the ref of a load. A second job's child returned that ref, and the second job was cancelled. The load ended, and every later job got `TaskCancelledError`.

**Cause.** The second job's task had become the load's launcher.

**Fix.** A cancel ends only those children whose lineage names the task. If the job that launched the load is itself cancelled, the load rightly ends, and the process that caches its ref takes no further task.

**Tests.** `test_another_jobs_task_is_spared_though_its_ref_was_returned`, `test_a_later_job_does_not_find_the_ref_that_a_cancelled_one_has_cached`.
