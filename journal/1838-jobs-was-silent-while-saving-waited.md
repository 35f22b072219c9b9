# `jobs` was silent about the jobs that wait with saving

Subject: Restarts, backups and recovery

**Found by** a model that tested from outside. With a voter missing and a saved job unfinished, the command said only "No job is running."

**Cause.** It lists what nodes own, and no node owns such a job until the store can be trusted.

**Fix.** It now says on its standard error that saving waits, and that such jobs may be missing. It cannot list them, since the stores that are up may be old.

**Test.** `test_jobs_says_that_its_list_may_be_short_while_saving_waits`.
