# Where a task's time goes in 0.2.0

Subject: Speed and its measurement

Empty tasks doubled their rate since 0.1.0, mostly through [plain data in Rust](29-plain-data.md) and [workers that keep their core](77-a-worker-keeps-to-one-core.md).
Two aims are still missed: 75% of CPU in task code with short tasks, and a tenth of Ray's latency for one job.

## Against the baseline

Three alternated runs on 16 cores, of 2f2ddee and 6a48c12. Kestrel has short tasks, 96 jobs in flight and 60 sessions, for 7 s.

| | baseline | 0.2.0 |
|---|---|---|
| empty nested tasks a second | 196,036; 214,098; 198,233 | 462,013; 469,816; 471,733 |
| Kestrel, tasks a second per core | 2,731; 2,814; 2,572 | 4,217; 4,006; 3,837 |
| job p99, ms | 83, 82, 84 | 48, 46, 48 |
| `follow` p50; p99, ms | 6.3, 6.6, 8.0; 31, 29, 35 | 13.4, 14.6, 15.2; 30, 29, 28 |
| `next` p50, ms | 3.1, 4.1, 4.4 | 8.4, 10.2, 8.7 |

**At saturation the median step is twice as slow as at the baseline**, and was in 0.1.0 too. The batching of
[05](05-scheduling-and-wake-ups.md) came in between, and a step's messages wait in it with the rest; that it is the cause was not shown.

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
long as it did. Spinning would, at a price in CPU below saturation ([09](09-pushing-or-stealing.md)). [114](114-one-job-hop-by-hop.md) traces it hop by hop.

## 0.3.0 against 0.2.0

Three alternated runs on 16 cores, of f91593f and 545a640, with Kestrel as above but for 15 s. In the third pair the host took CPU away.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| empty nested tasks a second | 460,547; 460,194; 392,751 | 519,771; 497,926; 282,833 |
| Kestrel, tasks a second per core | 3,936; 4,120; 3,006 | 4,486; 4,346; 3,320 |
| share in task code, % | 65.5, 66.0, 61.1 | 65.5, 65.3, 62.8 |
| `follow` p50; p99, ms | 14.9, 15.3, 21.7; 31, 29, 41 | 10.5, 10.6, 13.4; 19, 21, 30 |
| `next` p50, ms | 9.2, 9.5, 14.7 | 5.1, 4.9, 6.7 |

Steps at saturation have won back much of what they had lost, probably by [crossing the network less](99-crossings-in-a-step.md). Follows changed node as often in both, about 72% of the time.
The rate per core rose in each pair, but the share in task code did not, and the work is fixed. So the task code itself ran faster, and no gain in the runtime is shown there.
Both aims are still missed ([101](101-memory-on-a-tasks-path.md), [114](114-one-job-hop-by-hop.md)).

Many times from `wide.py` were well above those published for 0.2.0 on another host, one nearly threefold. So five of its cases were run three times on both
releases in turn, on 12 cores of a busy host. The ranges overlapped in all 24 measures. 0.3.0's median was the slower in 18, by up to 28% (a client's fan-out), and by 10% in
`fibonacci(30)`, which is only Python. So most of the gap was the host, and a loss of a tenth or two on small tasks from one client is not ruled out.
