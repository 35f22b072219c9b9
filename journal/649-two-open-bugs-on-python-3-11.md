# Two open bugs on Python 3.11

Subject: The tracer and breakpoints

A model found both from outside. 0.4.0 has both, and neither showed on later Pythons. No fix was built.

| bug | cause | why it is open | test |
|---|---|---|---|
| A breakpoint in a pool's initializer or done callback is passed in silence | A pool's thread belongs to a task only within a job, and has the trace function only then | The pool may outlive the task, so tracing the whole thread needs a rule for whose it is between jobs | `test_a_breakpoint_is_reached_in_a_pools_initializer` |
| A worker can crash if the debugger acts as its task calls `tracemalloc.stop()` | A guess, with no backtrace: a thread that attaches allocates its state without Python's lock, and waits inside `tracemalloc`'s hook while its tables are freed | Each of the tracer's short-lived threads attaches that way, so they would have to become one lasting thread | `test_a_breakpoint_edit_beside_tracemalloc_crashes_no_worker` |
