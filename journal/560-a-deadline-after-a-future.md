# A wait for a future let the next result meet its deadline

Subject: Holds, timeouts and races

**Found by** a model, testing from outside; 0.4.0 has it too. A task blocked on `ref.future().result()`, or on an `await`, for a paused child of 1 s. Its next `get(sibling, timeout=0.3)` returned the value of a sibling of 2 s.

**Cause.** The runtime could not see whether the task's own thread was blocked while its future was held. So that lag was a guess, and a guess never makes a result too late.

**Fix.** A debugged process says when its own thread blocks in a `Condition` or in the event loop's selector, and when it wakes. The lag in between is confirmed if a future's answer or a timer woke it.
Anything else, such as a socket or a pool's job, went on in real time, so that wake makes all of the lag a guess again.

| option | verdict |
|---|---|
| Count all such lag as sure | A task that worked meanwhile would get a false timeout. |
| Count any time spent blocked | `gather(ref, to_thread(work))` is blocked throughout, and would get one too. |
| Confirm a pool thread's `get` as well | The pool's other jobs can end unseen while the own thread waits for that one. |

**Cost.** Two small messages for each such block, in debugged processes only.

**Left.** On uvloop, and after a `get` on another thread, the deadline is still lenient. A thread's work that ends unseen while the task is blocked on a future is not counted, as with `get`.

**Test.** `test_a_deadline_after_a_wait_for_a_future_leaves_out_the_pause` in `tests/debugger/test_work_beside_a_pause.py`.
