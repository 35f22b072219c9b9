# On 3.11 the tracer and a task replaced each other's trace function

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0 from outside. A task under coverage passed its breakpoints in silence. A new breakpoint removed the task's function, which changed its result.

**Cause.** A thread has one.

**Fix.** Ours stays installed, and calls the task's first. The object that goes with it stays the task's, so `sys.gettrace` is unchanged. An audit hook hears of each `settrace`, and a pending call puts ours back in front before the next line.

| option | verdict |
|---|---|
| Replace `sys.settrace` | Coverage's tracer is compiled, and does not call it. |
| Watch from a profile function | That takes the profiler's one place instead. |

**What is left.** Only the main thread runs pending calls. On another, a thread of ours puts it back, so a breakpoint in the next few milliseconds can be passed.

**Cost.** An audit hook cannot be removed, so a 3.11 process that has been traced keeps it.

**Test.** `test_breakpoints_and_a_tasks_own_trace_function_both_work`.
