# A daemon thread aborted a debugged script

Subject: Front ends and debugged scripts

**Found by** a model, testing from outside. On Python 3.11 and 3.12, a script with a heartbeat thread ended with code 134 under `hopstep debug`, with no breakpoint. 0.4.0 did too.

**Cause.** Python ends a daemon thread that wakes at exit with `pthread_exit`, which unwinds its stack. Every thread of the script had a Rust function at its foot, and gdb showed PyO3's `catch_unwind` there aborting.

**Fix.** The wrapper of a thread's life is in Python, between two short native calls. It was the only option tried, and has no known cost.

**Test.** `test_a_script_ends_cleanly_beside_its_daemon_thread`. A slow `__del__` holds Python's exit open, so that the thread is sure to wake in it.
