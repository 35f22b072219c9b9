# A failed sync destroyed the store at the next boot

Subject: Saved jobs and their store

**Found by** a model tester. The voters' volumes shared a thin pool, which was full for about a second. Saving went on by itself. After a later reboot every store was damaged, and all 31 results were out of reach.

**Cause.** When a sync fails, Linux keeps the pages and marks them clean. The store was opened again through that cache, passed its check, and committed on top of pages that the disk had never had.

| option | verdict |
|---|---|
| Drop the file's cache before each opening | The tester saw reads give EIO after that, until the next mount |
| Write every store again at each opening | Up to 8 GiB for each restart |
| Write again only what was written since the last sync | Only the process that failed knows what that is, and it may be restarted |
| **Mark the file, and write all of a marked one again before its first new write** | Chosen |

The mark is the owner's execute bit. A new file would need room on a disk that has just failed, and a note in `/dev/shm` ends with a container, whose host keeps the pages.

**Left.** A process that is killed between the failed sync and the mark. A marked file's holes are filled, so it can take more room.

**Test.** `test_results_from_after_a_failed_sync_outlast_a_reboot`, which needs root and loop devices.
