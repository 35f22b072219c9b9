# A job that waited for a lost node held up a drain

Subject: Restarts, backups and recovery

**Found by** a model that tested [1528](1528-a-begun-job-failed-for-its-cluster.md). The drain of that job's owner never ended.

**Cause.** A drain left a waiting job to the next owner only if the job had changed owner before.

**Fix.** It also leaves one that waits for [a size that the cluster had](1821-which-sizes-a-saved-job-waits-for.md).

**Test.** `test_a_job_that_waits_for_a_lost_node_holds_up_no_drain`.
