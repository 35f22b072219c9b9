# A large argument ended its client's other tasks

Subject: Refs and large values

**Found by** a model, testing 0.4.0 from outside. On a node with 16 GiB of memory and little disk, a 300 MiB argument ended the channel four times, and a small task beside it failed as "lost with machine".
It was also known that such an argument held up every other message between two nodes.

**Causes.** The receiver did not know a batch's size, so it assumed the largest there can be, and sent anything over 256 MiB to the disk. A failed write there ends the channel, as skipping a batch would lose the other messages in it.

**Fix.** Each chunk says how many bytes follow it. And arguments over 4 MiB follow their task in pieces, which are queued only while less than 4 MiB waits for that node. A node with no room declines the one task, and another takes it.

The task goes first, so a cancel cannot overtake it. A task that asks before it starts asks only after the last piece, so the loss of its node before then still costs no retry.

**Left as they were.** A debugged task's arguments go whole, as a session's orders count on their having come. So do results: the loans of the refs in one, and a debugger's messages, depend on the verdict's place in the channel.

**Tests.** `test_an_argument_that_fits_in_memory_needs_no_disk`, `test_an_argument_too_large_for_a_nodes_disk_harms_no_other_task` and `test_a_large_argument_does_not_hold_up_other_work_between_two_nodes`.
