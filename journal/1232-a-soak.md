# Thirty minutes under faults

Subject: Scale

**Question.** Do memory and latency stay flat? Nothing had run for that long with faults. This entry is model-made, and [the script](../benchmarks/soak.py) is new.

Six nodes and all clients shared one core of a busy host. Every job was recorded, and printed 4 kB for each child. Each second brought 20 jobs, 50 calls of an actor, a saved job, a failing task, and a round of breakpoint, `into` and `follow`.
Every few seconds came a value of 5 MiB, a `hopstep logs`, and a new client with its own session. About every 30 s one of four nodes was killed, wiped, frozen or stalled. Two nodes were spared, as a restart would hide a leak.

| until minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| **A: a release build of ee90e72a, 61 faults** | | | | | | |
| the spared nodes' heaps, MiB | 85, 90 | 106, 107 | 116, 118 | 116, 115 | 124, 126 | 126, 121 |
| the service's client, MiB | 55 | 76 | 82 | 83 | 88 | 93 |
| the long session's client, MiB | 18 | 18 | 18 | 18 | 18 | 18 |
| job p50, p99, ms | 6, 230 | 7, 131 | 6, 64 | 7, 244 | 7, 96 | 8, 132 |
| **B: with [1230](1230-why-marked-tasks-started-late.md) and [1231](1231-the-bad-days-on-one-host.md), optimised without LTO, 59 faults** | | | | | | |
| the spared nodes' heaps, MiB | 90, 86 | 101, 105 | 105, 105 | 110, 106 | 110, 113 | 112, 113 |
| the service's client, MiB | 28 | 29 | 30 | 31 | 31 | 31 |
| job p50, p99, ms | 8, 293 | 10, 121 | 9, 117 | 11, 186 | 7, 98 | 8, 91 |

Each run checked over 51,000 jobs, batches of calls and rounds of steps. None failed or was wrong. Descriptors and processes stayed flat.

## What grew

**The client in A** grew in steps of 5 MiB, and I suspected a value that was never freed. But each kind of job alone, on one thread, left its size flat. Its map showed ten of glibc's arenas with about 5 MiB each.
A caller's thread can take the runtime's turn, and its arena then keeps a large block after that is freed. The service's pool had grown to 37 threads.
B ran with `MALLOC_MMAP_THRESHOLD_=1048576` to test that, and its client stayed at 31 MiB.

So this is bounded by the threads, and by our own limit of 32 MiB, above which a block is a mapping of its own. Lowering that limit would make every such value fault its pages in afresh.
B's jobs with a large value took 131 to 184 ms against A's 106 to 147, in another build at another time. It was left as it is.

**The nodes** fill their records (64 MiB here) and logs (16 MiB) in ten minutes. After that they gained 0.4 MiB a minute in B, and 0.7 to 1.0 in A. Two nodes were then given one kind of work at a time:

| work, after the records were full | growth |
|---|---|
| 4,500 jobs; 50,000 calls of an actor; 400 clients with sessions | none |
| 2,400 failures | under 1 MiB |
| 800 saved jobs | 4.6 and 1.6 MiB |

At one saved job a second that is up to 0.35 MiB a minute, so saved jobs explain most of B. Their results are kept for a day, and a voter's store may cache 72 MiB.
**No run was long enough to see that level off.** The rest of A is probably arenas too.

B's copy of the package had stale bytecode, so its starts were slower.

**Not covered:** cut links, the loss of the oldest node, heavy load, and stops in actors.
