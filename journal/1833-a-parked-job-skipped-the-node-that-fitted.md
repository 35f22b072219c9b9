# A waiting job never tried the node that fitted

Subject: Restarts, backups and recovery

**Found by** a model that tested [1528](1528-a-begun-job-failed-for-its-cluster.md). A job with `max_retries=0` met the wrong version of a package on n0, and waited for a new node while n1 had the right one.

**Cause.** Every live node counted as tried, which holds only for a job with retries.

**Fix.** If the top-level task itself did not fit, it first goes to each node that has yet to say so.

**Test.** `test_a_job_with_no_retries_tries_every_node_before_it_waits`.
