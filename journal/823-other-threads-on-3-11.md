# Python 3.11: threads with no events, and a crash beside tracemalloc

Subject: The tracer and breakpoints

All three were known issues of 0.5.0, with failing tests.

## Threads that no task started

On 3.11 a trace function belongs to one thread. A native library's threads never had one, and a pool's had one only within a job. So a breakpoint in a native callback, an initializer or a done callback was passed in silence.

| option | verdict |
|---|---|
| Wrap `_thread.start_new_thread` and the pools | Not built. It misses `pthread_create`. |
| Look for new threads on a timer | Not built. A native callback has a new thread state for each call, which can end between two looks. |
| A frame evaluator | Not built, for [its risk](543-breakpoints-in-a-subprocess.md). |
| **Wrap the arena allocator** | Chosen. A thread state asks it for a stack before its first frame, and setting it is public API. |

While a session has breakpoints, and all of a process's work is debugged, every thread is traced, and the wrapper traces each new one. It is installed only then, so undebugged processes pay nothing.
Such a thread joins the process's one task, as it did from 3.12. In a shared worker it belongs to no one task, so it runs on, and `breakpoints_dropped` says so on every Python.

The trace function is now written straight into the thread's state. `_PyEval_SetTrace` runs audit hooks first, which must not happen inside an allocator, and the other thread could end meanwhile.

**A trap.** A native thread runs the finalisers of its `threading.local` values while its state is being deleted. To attach and release there would delete the state again. The first version dropped those events, which was one more silent pass. The tracer now holds a count on the state instead, and stops there too.

**Limit.** After an attach to a shared worker, such a thread may be production's. It is not traced, and no event comes.

## tracemalloc

A thread that Python does not know allocates its state before it has Python's lock. `tracemalloc`'s hook waits for the lock, and then uses tables that `stop()` has freed meanwhile. The debugger's threads are of that kind.

| option | verdict |
|---|---|
| Keep a thread state for each of our threads | Not built. Each would still have to be made once, and the program would see threads that are not its own. |
| **`stop()` and our attaching take turns** | Chosen (`discreet/src/attach.rs`). It costs two atomic counts. |

**Tests.** `tests/tracer/test_tracer_new_threads.py`.
