# `cancel(ref)` missed a grandchild

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.4.0 from outside. A cancelled task's grandchild ran to its end, because the task between them had returned.

**Cause.** A cancel walks down through live attempts, and a task that had ended left no record.

**Fix.** An attempt that ends before its descendants leaves a *trail* on its node: its unfinished children, and the places of the trails that its other children left. It tells its owner ahead of its verdict, and the owner adds the place to
the parent's own trail. A cancel follows trails. A cancelled trail stays until its children have ended, as one of them may have finished a moment too early and its trail still be on the way. Trails are cleared from the bottom, by a look once a second.

| other option | verdict |
|---|---|
| Tell every node to end the job, when a client cancels its top-level task | Built first, and removed. It did nothing for a task that a task cancels, each node searched all its tasks for each cancel, and its first version lost `force=True`. |
| Put all ancestors in each call | A call may be 10,000 deep, so a chain would carry 400 MB of ids. |

**Still open.** A trail goes with its node. So after a loss or a drain, a cancel misses tasks that were below two ended ones, the upper of them on that node. `job(id).cancel()` reaches them.

**Cost.** Two small messages for each task that ends before its children, as one that returns their refs does.

**Tests.** Those with `cancel` in their names, in `tests/runtime/test_task_leftovers.py`.
