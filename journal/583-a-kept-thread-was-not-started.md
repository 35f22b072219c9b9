# A thread that was kept beside its flag was not started

Subject: Module state

**Found by** a model, [testing from outside](475-what-the-last-repairs-of-module-state-broke.md). 0.4.0 has it too. After `self.thread = Thread(...)` and `self.started = True`, a task waited for ever.

**Cause.** Before Python 3.13 a thread can be pickled. So it counted as state that travels, [and the flag went with it](519-set-ups-that-a-worker-skipped.md).

**Fix.** Running threads and events do not count.

| option | verdict |
|---|---|
| Any thread | Built first. A loader's thread that had ended ran again, and doubled its rows |
| Also leave a thread at home if its function tests it, as in `if _thread is None` | Built, and taken out. It mended a global, but a task that only asked whether there was a thread got the wrong answer |

**What is left.** That guard, and a function that also sets other state. From 3.13 a thread cannot be pickled, so its flag stays at home even after it has ended.

**Tests.** "thread that is kept beside its flag" and `test_a_thread_that_has_ended_is_not_started_again`, in `tests/runtime/test_task_state_set_ups.py`.
