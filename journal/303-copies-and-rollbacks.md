# Copies of a folder, and disks that went back in time

Subject: Restarts, backups and recovery

**Found by** models testing 0.4.0. Three bugs, each of which lost results.

**A copy that was started beside its original took it over.** It had the same id and credentials, and knew the original's addresses. Any node that asked for recovery was believed about where its name now lived, so Raft's
calls went to either twin. Now only a sealed store is believed, and only by a node with no lease. A copy gets no floor from its peers, and a node whose name answers elsewhere with a lease decides nothing.
So the copy finds its names taken and exits.

**`cp -a backup/. data/` was not seen as a restore.** It writes into the existing files, so the log kept its inode and birth time. The store now has an empty file that is never written, and records that file's ctime
when it is sealed. A copy over the store changes it.

| option | verdict |
|---|---|
| The log's own ctime | Every write changes it |
| Compare the empty file's ctime with its birth time, and record nothing | Depends on how each file system stamps a new file |
| A marker whose name changes with each opening | Misses a backup from the same opening |
| Record the ctime in the log | A crash between the two writes would unseal a store that 0.4.0 had sealed |

`chown -R` and `chmod -R` change that ctime too. If it happens to all stores while they are stopped, it is [a move](301-starting-again-from-one-store.md). At first I looked at the stamp only as a store was opened.
A model-made test of that change ran `chmod -R` on running nodes, restarted one, and later cut the power: four "copies" and one store waited for an operator. A running replica now looks each second, and seals again.

**A rollback in place, as by a volume snapshot, cannot be seen at all.** Three sealed voters that answer and two that are silent are either a cluster that must carry on, or three rollbacks and two slow machines. The wait for
silent voters is now 15 s, not 3, unless one of the majority never stopped. That narrows the case, and it stays a known issue. The late voters cannot object: the rolled-back ones use the same terms and indexes again.

**Changed check.** The Rust rig's `roll_back` copied every file, which is now recognised. It writes only the contents that a snapshot would change, so it is still the fault that cannot be seen.

**Tests.** `tests/control/test_recovery.py`: the copy beside its original, the restored store (both ways), the `chmod`, and the rollback.

**A backup by 0.4.0 has no stamp,** so copying it over an upgraded store left that store's stamp untouched, as a model found by testing. Three such voters of five went on with no token, and a confirmed key ran again.
A log of an earlier format beside a stamp now counts as a copy. The stamp is removed before the log gets the new format, so a crash between the two changes nothing. The test is `an_earlier_releases_log_is_a_copy_only_beside_a_stamp`.
That alone did not mend the tester's case, as the guess at its cause was half wrong: a store that 0.4.0 had sealed was never sealed again, so it never got a stamp, and no copy over an upgraded store was seen at all.
A replica that has caught up now stamps it: `test_a_store_that_an_earlier_release_sealed_learns_to_tell_a_copy`.
