# A store could not open again on a full disk

Subject: Restarts, backups and recovery

**Found by** `test_a_full_disk_can_be_backed_up_and_takes_no_half_of_anything`, which had no leader once in 32 runs. The trace is model-made.

**Cause.** As a disk fills, a checkpoint falls due, and it begins if there is room just then. If another program takes that room first, the write fails and the replica stops.
To open again it must write a vote, which failed every 2 s for good, so nothing could be read or backed up.
That was the first guess, and was dropped when four runs missed the moment. Stopping the node as its state file changed, and then filling the disk, hit it in two runs of two.

**Fix.** A store keeps a file of 256 KiB, and deletes it as it is opened. It is made again once the disk has room for jobs. A file with no name would not outlast a reboot.

The log mostly said only "watch channel closed", as several tasks end when Raft does and any could be the first. The one that knows the reason now comes first.

**What is left.** A program that goes on writing can take that room too. The store then opens once there is room.

**Test.** `test_a_store_opens_again_on_a_disk_that_filled_during_its_checkpoint`.
