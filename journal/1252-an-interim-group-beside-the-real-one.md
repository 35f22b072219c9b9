# An interim group beside the real one

Subject: Restarts, backups and recovery

**Problem.** In seed 1245 of `store_run.py`, n3 was cut off through a power cut, and had not joined 90 s after the links were healed. No result was lost. The trace is model-made, from that run's logs and disks.

| sign | meaning |
|---|---|
| n0, n1 and n2 began to serve at 6.85 s, with no word that saving waits | They had joined the real group |
| n4's interim store was made at 6.94 s, and was still there at the end | n4 founded an interim group just after, on a verdict whose answers were up to a second old |
| n4 logged that it had evicted all six nodes, which served on | It led both groups, and nobody sent heartbeats to the second |
| n3 served for 3 s, with a notice that saving waited for n3 itself | It had been let into that group |

A node that has a post in an interim group sends joiners there, unless it is stranded in that group. n4 was no member of it, and so never stranded. As it was the real leader too, every other node sent joiners to n4.
Only a move from one group to the next ended such a post, and n4 had nowhere to move.

**The rule.** A node that has a lease from the real group gives up any interim post. And one that has entered another group while it read its store founds none.
A check before founding would not do alone, as a node can have joined and not yet have its lease.

**Test.** `a_group_that_is_founded_just_after_the_real_one_began_gives_way` forces the late founding inside one node.

**What is not shown.** No test makes the race from outside. I healed the link of three nodes at moments round the founding of the interim group.
On the old build, 7 of 64 runs still had interim stores 8 s later, and on the new none of 24. But those seven were all in a batch that ran under more load, and a new node joined in each. So that reproduces no stall.
The stall of [1090](1090-an-outside-check-of-zones-deadlines-and-clocks.md#findings) would fit this cause, but its logs were not read.

**A wrong guess.** "The store on n3 makes no progress" is also what [a learner with the wrong id](1250-a-vote-belongs-to-one-store.md) causes. But n3 had no place in the real group by then.
