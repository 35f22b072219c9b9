# A task's cancel was lost with another job's node

Subject: Scheduling, retries and cancelling

**Found** by a model that read dbaa961f. A task cancelled its client's ref while a node that only another job used was frozen, and the work ran to its end.

**Cause.** The cancel went once, to the node that had first brought the ref.

**Fix.** It also goes to each owner that an attempt's own loan names. Only the asker's node does that: if each on the way did, two could pass it round.

**Test.** `test_a_tasks_cancel_arrives`.
