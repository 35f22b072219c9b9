# Threads or greenlets for blocked tasks

Subject: Workers and their processes

**Problem.** With no work in its tasks, a third of a worker's samples are in the kernel, switching between task threads.
Greenlets switch in under a microsecond.

**What was built (f26a879, reverted by cd89eb9).** The same scheduler and messages, with every task a pooled greenlet
on the worker's main thread. It is only good enough to measure: it has no control thread, so no interrupts, no pauses
and no waits from other threads. Adding those would cost some of its lead.

The nested benchmark, one node with 4 slots on 4 cores, 32 jobs in flight, three alternated runs. The host's load
average was about 90.

| | threads | greenlets |
|---|---|---|
| no work: tasks a second | 86,200, 79,200, 81,400 | 122,400, 118,700, 113,400 |
| no work: CPU µs a task, client and node included | 37.1, 41.6, 38.1 | 24.5, 24.4, 26.5 |
| one job alone, p50 ms | 1.40, 0.99, 1.55 | 1.06, 0.89, 0.91 |
| half load, p99 ms | 5.7, 7.8, 5.8 | 7.8, 8.3, 4.3 |
| leaves of 2,000 steps: CPU µs a task | 289, 259, 244 | 260, 195, 178 |
| memory in all, MiB | 65 | 64 |

Greenlets won every pair on CPU, by about 14 µs a task with no work. The gap with work is larger than switching explains.
The host got quieter during those runs, and I did not find out whether that is all of it.

**What it breaks**, run on both builds with one slot:

| program | threads | greenlets |
|---|---|---|
| Four nested tasks each set a `threading.local`, wait for a child, and read it back | all four read their own | **three read another task's, with no error** |
| A task inside `asyncio.run` waits for a child that calls `asyncio.run` | works | `RuntimeError` |

**Choice.** Threads. The first row is a silent wrong answer in any library that keeps a connection or a mode per thread,
and C libraries' thread-local state cannot be patched from outside. A third less CPU on empty tasks does not pay for it.
