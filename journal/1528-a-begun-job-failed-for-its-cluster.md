# A saved job that had begun failed for the state of its cluster

Subject: Restarts, backups and recovery

**Found by** models, and left in [1435](1435-an-upgrade-spoiled-a-saved-job.md) and [1343](1343-a-restore-refused-unfinished-jobs.md). A job saved `VersionMismatchError` for a package that only a helper or a child imports. Another saved `RefusedError`, as its child's large node was five minutes late.

**Cause.** Only a top-level task that had not begun could wait. Offering one that had begun every 10 s would repeat its first lines without end.

**Fix.** A job that has changed owner and would end for a version waits until a node joins, and then starts again. So it repeats once for each change of the nodes, whatever its `max_retries`.
Any task of a saved job waits with no limit for a lost node that is known to have its slots.
Another model then restored a cluster whose names came back with fewer slots, and a job was refused. So a job that has changed owner is never refused for its top-level task's slots. Its children still can be.

**Cost.** If that node is gone for good, the job waits until it is cancelled or another such node joins.

**Left.** The memory of a lost node is not known, so a child with `memory=` still waits only five minutes. Without that limit, one long-lost name would hang every job that asks for too much.

**Tests.** `test_a_saved_job_waits_for_a_package_that_only_a_helper_imports`, and the scene `a_saved_jobs_task_is_not_refused_for_want_of_a_large_node_that_is_long_lost`.
