# The same call, in a second job with other arguments

Subject: Adoption and second copies

**Found by** the simulation (1001006595 and 1002001825 at 7fa9dcc3), and traced by a model. A task of production's second job ran beside the equal call that was paused in the first.

**Cause.** Running tasks stood still only if the two jobs' top-level calls were equal. Here one of those had ended, so nothing could be compared. A time among the job's arguments has the same effect.

**Fix.** The guard carries the digest of each paused call, and a task below the top stands still if its own is the same.

**Cost.** The digest leaves out refs' values and closures. So a retried dispatcher's other job can have a task stand still that differs only in those.

**Test.** The second case of `test_a_copy_in_a_second_job_stands_still_below_a_retry_in_the_middle`.
