# A backup that `rsync --inplace` wrote counted as the voter's own

Subject: Restarts, backups and recovery

**Found by** a model, from outside. Two of three voters were restored with `rsync -a --inplace`, served with no token, and a confirmed key gave a second value. 0.4.0 does that too.

**Cause.** `rsync` skips the stamp, which has not changed, and keeps the log's inode. The second mark was counted only for a store that was already known as a copy.

**Fix.** A store with two marks is a copy. With `--delete` as well only one is left, so nothing on the disk shows it: that is the known issue of a rollback in place.

**Test.** `test_a_backup_that_is_written_in_place_and_spares_the_stamp_is_a_copy`.

**The second mark outlived the seal,** as another model found. A kill in the 50 ms after a restored store was sealed left it a copy again, and cost a token. Sealing now removes it (`a_seal_leaves_no_second_mark`).
