# A job's slow ref was credited with another's hold

Subject: Adoption and second copies

**Found by** the simulation, in [885](885-the-last-nine-seeds.md). A catch held one of the refs that an unmarked job had returned, and the job met a deadline that its slower ref would have missed.

**Cause.** A result that nobody timed may have been held up by all of its reader's lag.

**Fix.** If the job has no lag when the first hold comes, its own pending tasks count as timed from then. Any of them that waits for the held one gets a hold too. 885 had feared a false timeout there.

**Cost.** A task that waits for the held one by other means, such as a file, is charged for the hold. So it is in a task's `get` of both.

**Test.** The scene `a_jobs_ref_that_nobody_timed_is_not_credited_with_the_hold_of_another`.
