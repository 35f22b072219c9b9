# Breakpoints were passed on a native library's threads

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0 from outside. A function that polars calls for `map_elements` never stopped.

**Cause.** The tracer knew only the threads that come from `threading`.

**Fix.** From Python 3.12 every thread has events. In a worker with one task, an unknown thread that comes to code with a breakpoint becomes the task's. hopstep's own threads are told apart by having names.

**What is left.** On 3.11 a thread must be given a trace function, and a library makes and frees its thread state for each call, with no hook between. A subprocess has no link to its node, so nothing could resume it.

**Test.** `test_a_breakpoint_stops_a_thread_that_threading_does_not_know`.
