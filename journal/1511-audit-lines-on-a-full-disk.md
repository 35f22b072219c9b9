# A full disk dropped audit lines

Subject: Operating and security

**Found** by a model that tested dbaa961f. `backup` and `revoke` through a node with a full disk succeeded, and `audit.log` never had them.

**Cause.** It shared the rule of `node.log`, that a failed write is dropped.

**Fix.** The file keeps 64 KiB of disk past its end, and lines beyond that wait in memory. Refusing the command was not built: a backup is what an operator needs most when a disk is full.

**Left.** Lines past the reserve are lost if the node stops before it has room, or they come to 16 MiB.

**Test.** `test_a_backup_through_a_full_disk_is_audited`.
