# Which sizes of node a saved job waits for

Subject: Restarts, backups and recovery

**Found by** models, in and after [1528](1528-a-begun-job-failed-for-its-cluster.md). It showed in two opposite ways.

- A job saved `RefusedError` if its child's `memory=` fitted only a node that was five minutes late, or if a name came back smaller, as after a restore with fewer `--workers`.
- A new job waited for ever for a large node that had been drained long before.

**Cause.** The roster had no node's memory, and forgot a name's size at its next life. Nor did it tell a drain from a `SIGTERM`, or say whether either came before a job.

**The rule.** A saved job's task that fits no live node waits for any size that the cluster could be expected to have as the job began.

| the node that fitted | who waits with no limit |
|---|---|
| Is lost, or was stopped by a signal | Every saved job |
| Was drained by an operator, came back smaller, or is only in the backup | Jobs that began before that |

Lives were numbered already. An ordered drain now takes a number too, and a job's tasks carry the latest number that was known at its `submit`. The numbers go on through a restore.
My first build did not store that number, and gave 0 to a job that had changed owner. A model that tested it saw such a job hang for a size that had gone before the job began.

| option | verdict |
|---|---|
| Every child of a saved job waits for any size that there ever was | After a deliberate shrink, each new job with too large a child would hang |
| Ask the job's owner how old it is | A child's owner is mostly another node |
| Refuse the child, and start the job again if it ends with that error | A job that catches the error would save its fallback |
| **A number in each task** | Chosen. The others were not built |

**Cost.** One more byte in each plain task, and format 7. An earlier release's job waits for any size that the cluster once had, until it is cancelled. The memory of a node that last ran an earlier release is still unknown.

**Tests.** `tests/control/test_sizes.py`, and the scene `a_new_job_waits_only_for_a_size_that_is_expected_back`, as real processes would take five minutes.
