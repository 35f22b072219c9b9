# A task that held a future was taken to be waiting for it

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A task took a future of its child, worked for 4 s, and read it. With the child paused, it won a race against a task of 2.5 s.

**Cause.** A task's clock stopped while any of its requests was held. The runtime could not see whether the task was blocked on the future, in `asyncio`, a callback's queue or a poll.

**Fix.** Each of those begins with a call on the future. Until the first such call, or another wait, the task is doing something else. So its clock runs on, and its waits for its futures are dated from that call. They still complete in their undebugged order.

| option | verdict |
|---|---|
| Make no request until the first look | It would change production: `done()` would be false at first, and nothing would be fetched ahead. |
| Keep the clock stopped, and add the work afterwards | The task's own timers go by that clock, so a short timeout would last the whole pause and then count as work. |
| Let a future that nobody has looked at complete out of order | A later `wait` for the first of several would return the wrong one. |

**Cost.** Two small messages for each future, in debugged processes only.

**Left.** Work that follows `add_done_callback` or `done()`, or that runs beside an `await`, is still not counted while the future is held.

**Test.** `test_work_beside_a_held_future_counts_in_a_race` in `tests/debugger/test_work_beside_a_pause.py`.
