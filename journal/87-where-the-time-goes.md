# Where a task's time goes in 0.2.0

Empty tasks doubled their rate since 0.1.0, mostly through [plain data in Rust](29-plain-data.md) and [workers that keep their core](77-a-worker-keeps-to-one-core.md).
Two aims are still missed: 75% of CPU in task code with short tasks, and a tenth of Ray's latency for one job.

## CPU

One profile of each, with no sessions, on 12 cores as 4 nodes of 3 slots, shortly before 068ef0c. The host was in a fast phase, so the
fixed work of a short task took 93 µs where it usually takes about 175.

| µs a task | empty nested | Kestrel, short |
|---|---|---|
| task code | | 93 |
| workers: the rest of CPython, with the task's own bookkeeping | 1.9 | 8.8 |
| workers: hopstep | 3.4 | 6.8 |
| workers: `malloc` and copies | 1.7 | 5.2 |
| workers: the kernel, mostly thread switches | 2.7 | 8.1 |
| nodes: hopstep and TLS | 2.8 | 7.8 |
| nodes: `malloc` and copies | 1.2 | 4.7 |
| nodes: the kernel, mostly TCP | 1.4 | 6.4 |
| clients | 2.6 | 4.9 |
| all, with what is not listed | 18.0 | 147 |

For 75%, the 54 µs outside task code must become 31, and no row is a sixth of them. A Kestrel task costs three times an empty one's
because its values are kilobytes, which are copied about ten times on the way, and because a node's turn takes fewer of them.

**The same instructions took from 39 to 72 µs** on 0.1.0's code in one hour, on two machines of one kind. So caches and neighbours
decide much, and only alternated runs can be compared.

## One job at a time

A job passes through about twenty sleeping threads in a row, by a count of the code's path. Between two threads of a small C program,
waking one on an idle core took 32 µs and 22 µs of CPU; on the waker's core it took 2.4. Nothing here moved that, and the job takes as
long as it did. Spinning would, at a price in CPU below saturation ([09](09-pushing-or-stealing.md)). The 2.5 ms were not traced hop by hop.
