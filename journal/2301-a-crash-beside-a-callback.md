# A script crashed if it ended while a done-callback ran

Subject: Refs and large values

**Found by** a model that tested the client with ordinary programs. On Python 3.11, a script with unfinished futures whose callbacks wrote to SQLite died of `SIGABRT` or `SIGSEGV` in 8 of 8 runs. A task's printing to a slow `sys.stdout` did the same.

**Cause.** Before 3.14, an ending Python calls `pthread_exit` on any thread that wants its lock. That unwinds the stack, and Rust then drops Python's objects without the lock. [476](476-a-daemon-thread-aborted-a-debugged-script.md) had the same cause.

**Fix.** Each thread that calls into Python for the client registers a clean-up handler with the C library, which parks it until the process ends, as 3.14 does. glibc runs a handler whose buffer is off the stack before it unwinds any frame. The tester's script then ended cleanly in 8 of 8 runs.

**Not chosen.** A Rust guard whose `Drop` parks would run only after the frames inside it had been unwound, and PyO3 declares its calls as never unwinding. A longer wait at exit cannot cover a callback that never returns. Neither was built.

**Cost.** It relies on the order in which glibc runs handlers, which no manual states. The test would show a change. The callbacks of unfinished futures are still cut off, like daemon threads.

**Test.** `test_a_script_exits_cleanly_beside_a_busy_native_thread`.
