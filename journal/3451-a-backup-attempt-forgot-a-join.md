# A backup attempt forgot a join

Subject: Saved jobs and their store

**Found by** a model tester. A joining job's node stalled for 1.3 s, with no eviction, and the job stored `DeadlineExceededError`.

**Cause.** An owner keeps one flag for whether a task is joining. Starting a backup cleared it, and withdrawing the backup did not put it back. A withdrawn backup that had begun to join left it set, which stopped the original's deadline for good.

**Fix.** A joining task gets no backup: the backup's time would count while the original's does not. If the original says that it joins while it has one, the backup is withdrawn. Withdrawing or replacing an attempt clears the flag.

**Cost.** A task that joins, or is above one that does, waits for its silent node's eviction.

**Test.** `test_a_stall_does_not_charge_a_join_to_the_deadline`.
