# A user's cancel left a saved job running

Subject: Saved jobs and their store

**Found by** a model tester, with no fault and links of 10 ms. `cancel --user` said "Cancelled 1 job", and the job's short tasks went on launching each other for ever. 0.7.0 did not do that.

**Cause.** The order reaches nodes at different times, so each refuses that user's tasks for a while. The fix for an old cancel that ended a retry had exempted all saved jobs' tasks from that bar, and nothing took its place.

**Fix.** The order's second round names the saved jobs that the first has found. Each node bars those by id, as a cancel of one job does. At first it named only those that it had ended, and a second tester's failed job ran on.

The second round also ends no other saved job's tasks. It can come 4 s after the first, if a client is frozen. A job that was submitted meanwhile lost its booking, and stored success.

**Tests.** `test_a_users_cancel_ends_a_saved_job_whose_tasks_are_between_nodes`, `test_a_job_that_begins_during_a_users_cancel_is_left_whole`.
