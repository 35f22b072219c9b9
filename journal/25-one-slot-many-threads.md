# One slot, many threads

Subject: Workers and their processes

**Problem.** A worker must hold thousands of blocked tasks, run one at a time, and waste few wake-ups. A profile of
the nested benchmark (17 tasks a job, no work) put 25% of all samples in the kernel under task threads, against 16% in
CPython and pickle and 10% in our own code there. So wake-ups are the cost that matters.

**Choice.** Pooled threads, with no scheduler thread. A thread that has nothing to do reads the ring itself and gives out
the slot, often to itself, so leaves run back to back. While no task runs, the last thread to go to sleep watches the
ring, even if it is a blocked parent: its own reply then costs one wake-up and no hand-over. Greenlets lost (journal 67),
as they share `threading.local` and `RLock` between live tasks.

**Tried.** Each variant was a one-line switch in one release build without the debugger, never committed. One node,
4 slots on 4 cores, 32 jobs in flight. The host's load average was 20 to 100, so tasks a second varied threefold and
only CPU per task is shown. Figures are medians (ranges).

| variant | runs | CPU µs a task | one job alone, p50 ms |
|---|---|---|---|
| as built | 8 | 33.8 (28.7 to 48.0) | 0.77 |
| only pool threads watch the ring | 8 | 33.0 (25.4 to 40.6) | 0.60 |
| launches never ring the node | 8 | 32.3 (29.1 to 36.8) | 0.62 |
| every write rings the node | 3 | 33.9 (33.0 to 36.1) | 0.63 |

None differs by more than the noise. I had expected the watching parent to win clearly, and it does not: if anything
a lone job is quicker without it, perhaps because 12 of a job's 17 tasks are leaves, which need a pool thread anyway.
It is worth measuring again on a quiet machine. Never ringing for a launch is not safe: a task that keeps computing
would never get its children out.

Thread CPU time in the release build: a launch takes 2.0 µs in a worker and 3.6 µs in a client, `get` 1.3 µs a ref in
a long list, and a leaf 4.1 µs from one start to the next.

**What went wrong.**
- The first rule for lazy writes looked at the worker's own queue of offers. The node can take those back unseen, after
  which it stops polling, and a long task's launches would wait for ever. The rule now reads the seats themselves.
- A test with a module-level `ThreadPoolExecutor` hung on one slot. Task A's jobs filled the pool and waited on
  children; task B took the slot and waited for the pool; the children never ran. A module's lock does the same. A
  worker cannot tell that wait from `time.sleep`, so the cure is in the runtime: after a second, a deeper task gets a spare
  process. Both cases are tests.

**mimalloc** was tried as the Rust allocator, three runs: 33.1 µs a task against 34.8, within the noise, but 181 to
199 MiB PSS for the whole cluster against 63 to 66. It is not used.
