# Breakpoints were passed in silence in a subprocess

Subject: The tracer and breakpoints

**Found by** a model, testing 0.4.0 from outside, and left by [394](394-breakpoints-on-native-threads.md). A function that a task's pool ran never stopped, and nothing said why.

**Fix.** When debugged code forks, or starts a process of `multiprocessing`, while its session has breakpoints, the session gets `breakpoints_dropped`. It comes once, and again only after a new breakpoint.

| option | verdict |
|---|---|
| Stop there | A subprocess has no link to its node. It would need a ring, a ticket and a share of the task's clock. |
| Report only a breakpoint that is reached | A forked process could, through shared memory. A spawned one has no tracer. |

**What is left.** Nothing is said of a program that `subprocess` runs, nor on 3.11 of a native library's threads. There the only hook for every thread is a frame evaluator (PEP 523).
That ends the inlining of calls, so a deep recursion that runs undebugged would overflow the C stack. It was not built.

**Test.** `test_a_subprocess_that_breakpoints_cannot_stop_is_reported_once`.
