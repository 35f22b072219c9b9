# Two cancels denied a running job

Subject: Operating and security

**Found by** model testers, and listed as known issues of 0.7.0.

**A second `job.cancel()`** returned `False` while an attempt might run on under a frozen node. It now returns `True`, as the first did, if the job's result is a cancellation and such a node may have its tasks. It does not raise, and other jobs still give `False`, since a recent eviction counts for any job.

**In a cluster that its witness refuses,** `cancel` ended a job's tasks and said that it was not running. It took the store's refusal for a result that had come first. It now says that the tasks are ended and that the cancellation is not saved, and exits with 1.

**Tests.** `test_a_second_cancel_does_not_deny_an_attempt_on_a_frozen_node` and `test_a_cancel_in_a_refused_cluster_does_not_deny_the_job_that_it_ends`.
