# A `get` on a pool's thread let the next result meet its deadline

Subject: Holds, timeouts and races

**Found by** a model, testing from outside; 0.4.0 has it too. A task waited for a paused child through `pool.submit(get, ref).result()` or `asyncio.to_thread`. Its next `get(sibling, timeout=1)` returned the value of a sibling of 3 s.

**Cause.** Lag from another thread's wait stayed [a guess](560-a-deadline-after-a-future.md), as the pool's other jobs might have worked through it.

**Fix.** The worker says whether two of the task's other threads ran together while its own was blocked. If not, that thread's answer confirms the lag, as a future's does.
A block of under 0.1 s that something else ends no longer takes the confirmation back, as `asyncio.run` makes one when it shuts its pool down.

Eleven programs were compared with their undebugged runs, at three lengths of pause. 0.4.0 got five wrong at each.

| option | verdict |
|---|---|
| Confirm beside any number of threads | A job that worked through the pause would not be counted, and the next `get` would time out falsely |
| Report `Thread.join` as a block too | Built, and taken out. A thread of plain work that ended just after a future's answer passed for a wait on that future, and gave a false timeout |

**Cost.** One of the eleven is worse. A subprocess that is started before the wait, ends during the pause and is then waited for seems to have taken no time, so the next `get` can time out falsely.
After a `get` on the task's own thread, 0.4.0 did that too. Nothing tells the runtime when outside work ended, or whether the task needed it:
a task that reads a socket after the pause and one that does not send it the same messages.

**Left.** With two or more threads, or through `Thread.join`, the deadline is still lenient.

**Tests.** `test_a_deadline_after_a_wait_for_a_future_leaves_out_the_pause`. What is left has expected failures in `tests/known_issues/test_known_holds.py`.
