# An expired result kept its room

Subject: Restarts, backups and recovery

**Found by** a model that tested from outside. On a disk of 105 MiB, a second job of 20 MiB was refused for good, though the store was empty.

**Cause.** Admission counts the disk's free bytes. The log kept the first job until two more checkpoints, and neither file gave back its free pages while 32 MiB were free.

**Fix.** If a quiet log takes more than an eighth as much as is free, the replica makes a checkpoint, drops the log and compacts its file. The leader first waits for any replica that is catching up.
The state is compacted when it takes that much more than its rows can need. With over a gigabyte free, an ordinary log never qualifies.

Counting the files' free pages as room was not built: a page in the log is no room for the state, and a large row needs them side by side.

**Left.** A result that really does not fit waits for room, and so does a cancel of its job, since a job that has its result keeps it.

**Test.** `test_a_job_fits_again_once_the_store_is_empty`.
