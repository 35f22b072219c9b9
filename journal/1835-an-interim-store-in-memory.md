# No task ran beside a full disk while saving waited

Subject: Restarts, backups and recovery

**Found by** a model, and left in [1535](1535-interim-groups-on-bad-disks.md).

**Cause.** The interim group needed a new store on its founder's disk.

**Fix.** Its stores are anonymous memory files, as none is ever opened again. That also removed their folder, and the code that cleaned it. One that fails comes back empty, and gets a floor as any empty disk does.

**Test.** `test_a_voter_on_a_full_disk_serves_while_saving_waits`.
