# A retry that the last owner missed

Subject: Refs and large values

**Found** by reading, and left in [2493](2493-a-tasks-budget-goes-with-it.md). If a returned ref's first two owners were lost together, the third could repeat an attempt's number, or add an attempt.

**Cause.** The second owner said that it had heard of a retry before it had told the third.

**Fix.** It answers once its own later owners have. A retry then waits one round trip for each.

**Not a bug.** A last attempt that is lost with its owner gives `WorkerCrashedError`, as nobody who is left knows how it ended.

**Test.** The scene `a_retry_waits_until_the_whole_line_has_heard_of_it`.
