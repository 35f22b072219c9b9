# A flipped bit was served, and spread

Subject: Saved jobs and their store

**Found by** a model, testing 0.4.0 from outside. It flipped one bit on one voter of three. Once that voter led, "1000 EUR" was read as "9000 EUR", and snapshots copied it to new voters. After a kill, damage in the
log's last commit was accepted with no word, and a truncated state file gave a panic.

**Cause.** redb keeps a checksum of every page, but reads them only in a full repair, which a clean close and quick repair both skip. And with a one-phase commit it takes a damaged last commit for a crash, and rolls it back.

| option | verdict |
|---|---|
| A checksum in each row and entry | The first plan. It misses a damaged key or branch page, which reads as "no such job", and that frees a key. It needs every row rewritten, and blesses damage that is already there. |
| A checksum beside each block, on disk | The block and its checksum cannot be written as one, so a crash would look like damage. |
| redb's whole check at each opening | It covers keys, branches and stores of every format. But a node may run for months. |
| **That, and a hash of each block in memory** | Chosen. The check reads every live page through our own backend, which notes its hash, as it does for each write. Every later read is compared. |

The log now commits in two phases.

**Recovery.** A read that finds damage stops the replica, and the next opening finds it again. If there are other voters, the folder is renamed and the node carries on as one with an empty disk, which is
[safe](../docs/saved-jobs.md#old-and-empty-disks). It is never deleted. An only voter refuses to start, even if the damage is in one result: nothing tells what else that page held.

**Cost.** Each write to the log takes two syncs, not one. A voter's start reads its whole store. The hashes take a thousandth of the files' size in memory.

**Not covered.** The flag in redb's header that says which of the last two commits counts has no checksum.

**Tests.** `tests/control/test_damage.py`. The one for a running leader at first found no damage, probably as a small result stayed in the cache through 100 MB of later writes. It now reads 150 MB.
