# A new thread passed breakpoints after a module's thread had ended

Subject: The tracer and breakpoints

**Found by** a model, testing from outside on Python 3.11. It was new since 0.4.0.

**Cause.** The tracer names a thread by the address of its state, and hears nothing when a module's own thread ends. The task's next thread could get that address, and then seemed to have the trace function already.

**Fix.** A thread that starts is checked afresh. Adding the state's serial number to the handle would also do, but a native library's thread gets a new state for each callback, so the tracer's table would grow without end.

**Test.** `test_a_breakpoint_stops_on_a_thread_that_follows_a_modules_own`. With one thread the address was not used again, so it has eight.
