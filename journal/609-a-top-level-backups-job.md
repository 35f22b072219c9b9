# A backup's job was paused, and the original's child submitted it again

Subject: Adoption and second copies

**Found by** a model, in the simulation (storms 1100262827 and 1100281342 at 3ff62c0). A job's node froze, and a backup of its top-level task had a child submit a saved job, which was paused. The node woke, and the first attempt's own child submitted the same job, which ran.

**Cause.** A guard held an earlier attempt's job only if the very same task had submitted it. Here the two submitters were cousins.

**Fix.** If the paused job comes from a retry of the top-level task, then whatever does not come from that retry is an earlier attempt's. Its jobs are held too, if their submitter is as deep.

**Left.** The same below a backup of any other task. First attempts are not listed in an origin, so such a submitter looks like one in another branch, whose jobs must not wait.

**Test.** `only_a_retry_above_the_submitter_repeats_a_job` in `crates/protocol/src/origin.rs`.
