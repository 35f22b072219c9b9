# Three more waits that no pause held

Subject: Holds, timeouts and races

**Found by** a model tester, in three scripts. In each a timeout ran out during a pause, with no fault.

| the wait | cause | fix |
|---|---|---|
| A private queue's `get`, while its producer waited for the paused task as an argument | Only attempts that had begun counted as the queue's holders | A task that has yet to be sent counts too |
| For a GPU that the paused task had through its own actor | Waiters went by the holder's pace, and the actor was not paused | For its resources, an actor goes at the pace of a maker that still has its handle. A release follows that way back |
| `submit(if_failed="retry")`, for the old job's paused child | It polls the nodes, and holds follow only results | A node's answer says that a pause holds the job, and that stops the asker's timers |

**No one rule was found.** Holds follow results, and none of these waits names one. Each needs its own word of who could end it. The simulation has none of them.

**Tests.** `tests/debugger/test_held_waits.py`.
