# A takeover filled the disk, and expiry never emptied it

Subject: Saved jobs and their store

**Found by** a model, testing 0.4.0 from outside, on small disks.

*One kill stopped every voter for good,* if the dead node's unfinished jobs were larger than the free disk. A job's body was keyed by its owner, so a takeover rewrote them all, in one committed entry that every reopening met again.
A body now stays under its first key, and a small row says who owns it. That is format 3. Its migration adds those rows and moves nothing, so it needs no room either.

*After results had filled the disk, no job was accepted again,* even with all of them expired. redb keeps its free pages, and the check looks at the file system. Counting those pages as free was rejected: the log is another file, and cannot use them.
When an eighth of the state has gone and the disk is short, the file is compacted. Reads and writes of that voter wait meanwhile.

**Tests.** The last two in `tests/control/test_full_disk.py`, and `tests/stored`.
