# Checking the seal stopped the store

Subject: Saved jobs and their store

**Found by** a model, testing the change of journal 314. 0.4.0 has neither case.

- With no descriptor to spare, the store failed within a second, and `submit` was refused.
- After `chmod -R` on a full disk, the voters took their own stores for copies, and had no leader even when there was room again. With no free inode, restarted nodes did not serve.

**Cause.** Each second a voter lists its folder and reads its stamp, and any error ended the replica. Renewing the stamp took a commit and a new file. And a stamp that could not be read counted as one that had been touched.

**Fix.** An error in that check is logged once, and it is tried again. The stamp's time is written in place, with no commit, and a mark is renamed, so neither needs room. Only a missing or different stamp makes a copy.
If running nodes do find only copies, they now say that a restart will mend it.

Writing the stamp before the commit would also have closed the gap between the two. It was rejected: after a crash there, a restored copy would count as a witness in the old cluster.
So was trusting a store because this same process had it open before: an operator may restore over a store that has failed.

**Tests.** In `tests/control/test_shortages.py`: `test_saving_goes_on_while_callers_take_every_descriptor` and `test_a_chmod_on_a_full_disk_leaves_the_store_its_own`. The case with no free inode was checked only with the tester's script.

**The fix first went too far.** Another tester deleted a store's folder under a running voter. The check's error had been what ended the replica and had it copied again. Now the voter ran on with unlinked files, as 0.4.0's does, and three such deletions lost every result.
The check now looks for the store's two files, and their absence alone ends the replica: `test_stores_that_are_deleted_under_running_voters_are_copied_again`.

**That went too far in its turn.** A model renamed three running voters' folders for 4 s. Each replica ended, found no store, and never looked again. The check now asks whether the open files have any link left.
And a store whose folder stayed while its files went was never copied again: a missing file now counts as damage. The tests are `test_saving_goes_on_after_the_voters_folders_were_away` and the `empty` case of the one above.
While the folder was away, jobs were also refused for a full disk, as its free room was asked for by that name. It is now asked of an open file.
Counting links alone missed a store that was moved out of its data folder, as a model's next test showed. Such a voter would have had no store at its next start. So a log that is missing while the folder above the store is there counts too (`move_out`).
