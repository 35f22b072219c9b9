# A queue's holders hung its node

Subject: Holds, timeouts and races

**Found by** a model tester. 25,000 tasks had a `Queue` and waited for one paused task. The queue's node answered nobody for over 40 s.

**Cause.** [3308](3308-three-more-waits-that-no-pause-held.md) made waiting tasks holders. Each repeated its word ten times a second, and each word had the node go through all of them.

**Fix.** Tasks that wait for one pause have one pace. A peer keeps its holders by pace, tells the queue only the paces, and checks one holder of each as it repeats them.

**Test.** `a_queue_hears_of_one_pace_however_many_of_its_holders_wait_for_a_pause`.
