# A parent's `threading` and uvloop timeouts fired in its child's pause

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. `pool.submit(hopstep.get, ref).result(timeout=2)`, `thread.join(2)`, `queue.get(timeout=2)` and `wait_for` on uvloop all gave the fallback price while the child stood at a breakpoint.

**Cause.** Only asyncio's own loop and hopstep's futures went by the task's clock.

**Fix.** As a debugged task starts, `_paced.py` gives that clock to `threading`, `queue`, `concurrent.futures` and uvloop's `Loop`. A wait that ends in real time is begun again for as long as the clock has lost.

| option | verdict |
|---|---|
| Wrap `Condition.wait` in a loop | A `notify` between two rounds is lost. The lock that `wait` makes for itself is wrapped instead, and waited on again. |
| Pace every thread | `while not done.wait(5): renew_lease()` is how programs and libraries keep a connection or a lock. It would stop for the whole pause. So only the task's own thread is paced. |
| Pace a `Session`'s client too | The engineer's own code there must be able to wait out a pause. |
| Pace `time.sleep`, for loops that poll | A poll with `timeout=0` holds no clock, and a sleep often stands for work. |

**What is left.** Loops that poll; `Lock.acquire` and `SimpleQueue.get`, which are compiled; other threads, such as a `Timer`; and a wait that began before the task was debugged, or a uvloop that the task imports only as it runs.

**Cost.** None outside debugged processes.

**Tests.** `tests/debugger/test_thread_timeouts.py`. Each form must also still time out on a child that is slow.

**What the next tester found** (model-made). A process that the task forked during a pause inherited a clock that stood still, and its waits never ended: a clock now counts only in the process that was told it.
uvloop's `call_later` refused `callback=`. Both are mended, with tests in the same file.

The fix also causes a bug that stays. A wait on the task's own thread for work that has nothing to do with the pause now leaves the pause out too, if another thread waits for the paused child. So "late" can become "in time".
Nothing says what an `Event` or a queue waits for. The fix is kept, as a timeout that fires because of the pause is the commoner of the two. `test_a_pause_stops_no_timeout_on_unrelated_work` shows it.
