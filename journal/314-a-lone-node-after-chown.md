# A single node stayed down after `chown -R`

Subject: Restarts, backups and recovery

**Found by** a model, testing [311](311-one-machines-copy.md). A cluster of one `hopstep node` asked for `--accept-data-loss` after `chown -R`, `chmod -R` or `cp -al` of its stopped folder. Container entry points often run such a `chown` at every start. 0.4.0 served.

**Cause.** Each changes the stamp's ctime, so the store counts as a copy, and 311 no longer let a lone copy go on. It had accepted that as a cost.

**Fix.** A running replica keeps one empty `mark-` file in its store, with a new name for each run and each change of voters. A backup that is copied over the store brings its own mark, and leaves two.
A lone "copy" goes on by itself if its log has the sealed inode and birth time, and it has one mark. It is still no witness among several voters.

| option | verdict |
|---|---|
| The same inode and birth time alone | `cp -a` over the store keeps both, so 311's bug would be back |
| The stamp's mtime, owner or mode | `cp -a` restores them, and `chown` to the same owner changes none |
| Undo 311 | That trades a wait for a second cluster |

**Cost.** Such a start takes 3 s more, as a move does. A file system with no birth times still needs the token.
A restore that writes in place and also deletes the newer mark passes for the original, like a [rollback](303-copies-and-rollbacks.md). So does a copy of a running node that is put back over the same run's store, unless the voters changed a second or more before that run ended.

**Tests.** `test_a_lone_node_serves_after_its_stopped_folder_was_touched` and `test_a_lone_voters_backup_that_is_copied_over_its_store_needs_an_operator`.
