# A half-made thread crashed a debugged worker

Subject: The tracer and breakpoints

**Found by** the test suite: in one full run, a worker died of SIGSEGV in `test_random_steps_leave_no_trace`, on Python 3.11. The kernel's log had over ten more crashes at the same address, from a day of tests. Their tasks had presumably been retried, and nothing had failed.

**Cause.** The address is in `PyThreadState_GetFrame`, with a null `cframe`. As a marked task starts, the tracer walks the interpreter's threads under Python's lock. But a native thread makes its state without that lock, and 3.11 puts the state at the head of the list before it fills it in. The tracer's own threads are native, so this needs no library.

The first guess was that day's change to how variables are read. The log showed crashes from before it.

**Fix.** After reading the head, the tracer calls `PyThreadState_SetAsyncExc` for a thread that cannot exist. That takes the list's own lock, and so waits for whoever is filling the head in.

| option | verdict |
|---|---|
| `sys._current_frames()` | It takes that lock too, but gives no thread states, and makes frame objects while it holds it |
| Read `cframe`, and skip a null | It needs each version's layout, and a half-made head also hides the rest of the list |

**Test.** `tests/tracer/test_tracer_new_threads.py` starts marked tasks while a timer calls back on new threads. It failed 6 of 6 runs without the fix, with crashes at that address, and 0 of 6 with it.
