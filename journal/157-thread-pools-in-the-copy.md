# Thread pools in the forked copy

Subject: Looking at values

**Problem.** With a three-row DataFrame, `df.describe()` raised `ArrowMemoryError`, and polars panicked or timed out. There were
three causes. Arrow's allocator reserves a gigabyte of addresses, which was the copy's whole limit. The copy could start no
thread. And a fork copies one thread, so a pool that the task had already used waited for ever for its workers.

The first two are limits: memory is now what the copy has really written, watched from outside, and threads are allowed.
For the third, only the last option was built.

| option | why not |
|---|---|
| Run the libraries' at-fork handlers | OpenBLAS's hangs ([32](32-looking-without-touching.md)), and we found no way to restart polars's pools. |
| Set each library to one thread | A pool of one still has a worker, which is gone. |
| Pickle the variables into a fresh interpreter | It must import pandas for each expression, and loses all that has no pickle. |
| Evaluate in the job's own process | `inplace=True` would change the job. |
| **Copy the pools' threads too** | |

Each native thread that waits or spins gets a real-time signal, and waits in the handler until the fork is over. The kernel
has then saved all its registers on its own stack, which the fork copies. In the copy, a new thread takes the old one's
thread pointer and calls `rt_sigreturn` on that frame. It knows no library. Python's threads and hopstep's own are left
out, so a process without native pools gets no signal. The job sees one interrupted wait in each pool thread.

The first version copied only threads in a futex wait. `write_csv` after a streaming query then panicked: polars also has
an event loop, which waits in `epoll` and is woken through an `eventfd`. Those threads are now copied, and both kinds of
descriptor are made anew from `/proc`. With that, 21 pandas, polars, Arrow and numpy expressions give what they give locally,
with pools cold or warm. The code for aarch64 has not been run.

**Deadlocks.** A seccomp trap used to end the copy at its first endless futex wait. With threads, such a wait is normal. The
parent now looks at the copy every 5 ms, and forks again if every thread waits and none has run since the last look. Where
`/proc/PID/syscall` is not readable, such a copy runs into the time limit instead.

**Descriptors.** They used to be closed, so the next `open` took the number of a task's file object, which then read the wrong
file. Every number now stays taken. A file that is open only for reading is opened anew at the same position.

## Names at the prompt

| option | why not |
|---|---|
| Keep one copy alive for a stop | `before = total` would be gone after `next`, which is when it is wanted. |
| Replay the earlier statements in each copy | After a step they give other values: `total - before` would be 0. |
| **Send each name home as a pickle, and back with any input that mentions it** | A generator or an open file cannot be kept, and the prompt says so. |

So names last across steps and machines, and the job's process never holds one as an object.
