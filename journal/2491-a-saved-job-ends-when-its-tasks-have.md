# A saved job ends when its tasks have

Subject: Refs and large values

**Problem.** A parent that has returned is never retried, and only its node knows its children. So a child that nobody read was lost with that node, or with the owner of a ref in its arguments ([2285](2285-an-unread-childs-borrowed-ref.md)), while the job's saved result said that all was done.

A model tried five designs as throwaway patches, on 219 existing tests.

| design | tests that fail | simulation | verdict |
|---|---|---|---|
| **The worker waits, in saved jobs** | 4, which leave an endless child | Not modelled | Taken |
| The same in every job | 33 | Not modelled | It breaks Ray's programs |
| The node holds the verdict | About 35 | 37 of 600 seeds break | A new wait, which the debugger's holds do not know |
| Children pass up as returned refs | 1 | 8 of 3,600 | It leaks, and copies paused tasks |
| Run an ended parent again | Not tried | | Its children could contradict a result that was read |

## What the trial lacked

**Knowing when not to ask.** The first plan was to count launches and reads in the worker. That cannot see a child which was read as another's argument, or a pending ref that a child has returned and the parent has dropped.
The node knows both. So each reply says whether the asker has no child left, and the worker notes how many it had launched by then. A task that has read them all sends nothing. One with over 128 asks once.

**A ref to wait for.** The trial made a dropped result again when the wait began. A child that was paused already would not have held the client's timeout then, and a dropped returned ref was no child at all.
Now the owner holds one ref of each such task from its launch to its end, with `num_returns=0` too. The worker waits for one child at a time, so only one unread value is kept for its sake.

**The top.** A result can lead to a task through another's arguments alone, which saving does not wait for. The job's owner now waits for each task that has come with the result.

**Clocks.** To stop only the returning task's own clocks is not enough: a top-level task with `timeout=2` that reads a child would fail for that child's wait, where it used to succeed.
So `Joining` climbs from owner to owner, and to later owners. A deadline keeps what is left of it. A timeout's alarm stays set, as the debugger may hold it too, and is paid what it is owed when it rings.
A returned ref says whether its task joins already. The first version took that race for too rare to matter, and a test met it in 7 of 28 runs under load.
The cost is that an ancestor which hangs in its own code does not time out while any descendant joins.

**Resources.** A `get` keeps its task's GPUs. A join gives them back, or a task that launches the next user of its GPU would wait for ever.

**Which children.** One that has missed its own deadline is not waited for, or `get` with a fallback would wait for the slow call after all. One that the job's deadline overtakes during the wait is, to its real end.
A task that raises does not wait: `get([a, b])` must fail when `a` does. A child that was lost before its parent returned has that parent retried.

## Plain jobs

They keep Ray's behaviour, and the loss is reported. The trail's own messages would not do: it is cleared by a poll, so a child that had ended within a second would be reported, and it also counts returned refs, which are not lost.
So the parent's node tells the nearest other peer above it, and takes that back when the last such child ends. That is two messages for a parent that leaves children, and none for any other. A client hands the report to a node, for `failures`.

**Left.** Nothing is reported if that peer is lost too. The simulated worker does not join, so the seeds check only the held refs and the wait at the top.

**Tests.** `tests/runtime/test_saved_jobs_join.py` and `test_lost_children.py`.
