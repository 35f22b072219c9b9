# A late landing cut the next step short

Subject: The tracer and breakpoints

**Found** twice in long runs: a `next` just after an `into` raised a bare `ValueError`, "another step stopped the task first". Nobody had traced it.

**Cause.** A task that has already begun is stopped in two ways at once: by itself at its next line, and from another thread after 20 ms. The task's thread read its step, and then showed its arguments, which can run Python code and so give up the lock.
On a busy machine the other thread made the stop meanwhile, and the engineer typed `next`. The task's thread then made its own stop, for the old step, which failed the new one.
In the same gap a breakpoint could fail a `pause` that had just arrived.

**Fix.** A landing is made only if its step is still the thread's, as judged under the lock that makes the stop. A breakpoint takes whichever step the thread has by then.

Steps that really race raise `StepOvertaken`. It is an `AmbiguousTarget`, which is one of the three errors that a step may give, and still a `ValueError`, which 0.7.0's manual named.

**Tests.** `tests/debugger/test_racing_steps.py`. A slow `repr` of a path stalls the thread in that gap, which gives the very error without the fix.
