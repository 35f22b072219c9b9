# Where a task's CPU goes, and messages that are coded in place

Subject: Scale

**Problem.** The aim for the Kestrel run is 1.35 times 0.6.0's rate for each core, which needs about 67% of all CPU in task code. It had 52 to 56%.

## The profile

`perf` at 5 kHz for 3 s, on four cores of a busy host, of a wheel of 3f245687. The host has no counters for caches.

```sh
hopstep bench --nodes 4 --workers 1 --size short --steps-per-ms 6000 --closed --depth 24 --sessions 0
```

| part | % | µs a task | the largest piece |
|---|---|---|---|
| Task code | 56.4 | 211 | |
| Workers: other CPython | 10.2 | 38 | Kestrel's own bookkeeping, and making and freeing values |
| Workers: Rust | 6.9 | 26 | The first instruction after a sleep, 0.6% |
| Workers: `malloc` and copies | 2.7 | 10 | Copies, 1.1% |
| Workers: the kernel | 3.2 | 12 | Switches, 1.0% |
| Nodes: Rust, with TLS | 7.0 | 26 | The counts for `top`, 0.3%. AES is 0.3% |
| Nodes: `malloc` and copies | 3.2 | 12 | Copies, 1.7% |
| Nodes: the kernel | 4.0 | 15 | Waking others, 0.8% |
| Nodes' other threads | 0.9 | 3 | The voters. The memory gauge is 0.2% |
| Clients | 4.8 | 18 | The generator's Python, 1.4%. The check of module state is under 0.1% |

No function of cells, labels or the intake reaches 0.05%. A task takes 1.1 context switches, 0.33 writes to sockets, and about 3.3 system calls of hopstep's own.

## The roofline

**The limit is cold memory, and not instructions.** An empty task takes about 60,000 instructions in all its processes, which a warm core should do in about 10 µs. The node alone spends 38 µs of user time on a Kestrel task.

The processes that run leaves had 54% of the samples, and those that run parents 25%. Of a job's 17 tasks about 3 are parents, and all do like work. So beyond its own code **a leaf costs about 35 µs, and a parent about 330.** That is arithmetic, and good to perhaps a fifth.
A parent takes two or three turns in a process that 14 others have pushed out of the core's cache meanwhile.

| floor, by that arithmetic | µs a task | in task code | times 0.6.0's 50% |
|---|---|---|---|
| As it was | 374 | 56% | 1.13 |
| No copy and no `malloc` anywhere | 352 | 60% | 1.2 |
| And nodes' Rust took half as long | 339 | 62% | 1.24 |
| And parents ran as warm as leaves, at three turns of 35 µs | 300 | 70% | 1.4 |

So 1.35 is beyond all tuning while each waiting task has a process. Sessions come on top of these figures.

## What was tried

| change | result | kept |
|---|---|---|
| The code of CPython and the extension on huge pages, by a preloaded library | 56.2 and 55.0% in task code, against 56.3 and 56.1 | No. I had expected the virtual machine's page walks to be much of the cold cost |
| **Messages are encoded straight into the ring, and a worker decodes them there.** A node's thread reads all its rings into one buffer | A local result passes three buffers fewer, and a fourth is now shared. About 2,700 fewer instructions a task in workers, and 3,000 in the node's copies and encoder | Yes |
| **Sources that are seldom ready share one flag** (`node/src/driver/seldom.rs`): signals, the control group, memory, files, tools | About 800 fewer instructions a turn, by the functions that went | Yes |
| **A decoded message goes to a closure.** Each `Result` and `Option` on its way had copied its 300 bytes, twelve times in all | About 400 fewer in the node's copies | Yes |
| **A worker's rare effects are behind a box** | About 550 fewer | Yes |
| [A doze only under load](2861-a-doze-only-under-load.md), [the memory gauge](2862-the-memory-gauge.md) | Nothing on this run. They are for real machines | Yes |

The node still copies what a worker wrote before it decodes that, as it does not trust the worker to leave it alone. A message that does not fit before the ring's end takes the old way.

The counts are Callgrind's for empty nested tasks, in single runs of optimised builds with no LTO and no optimiser's profile. Those inline less than a release build, and each figure is read from the functions that changed. The build before had other settings for some crates, so the first of these rows is the least sure.

## In time

Release builds with no optimiser's profile ran in turn on a quiet host of 32 cores, before and after all of these. Every Kestrel answer was right.

| each run | before | after |
|---|---|---|
| Instructions for an empty task | 62,120; 62,220 | 57,070 |
| Its simulated data misses | 914; 915 | 844 |
| Kestrel on 16 nodes, no sessions, 4 s: tasks/s per core | 2,874; 3,113; 2,963 | 2,816; 3,148; 2,918 |
| CPU in task code, % | 52.2; 52.8; 53.1 | 50.9; 53.3; 52.1 |
| Job p99, ms | 106; 114; 121 | 134; 95; 106 |
| Empty nested tasks on 8 nodes and cores, thousands a second | 118; 162; 155 | 122; 141; 173 |
| Charm4py on the same | 80; 74; 79 | |

**Eight percent fewer instructions show no gain in time.** I had expected 2%, which these runs could not resolve. It agrees with the roofline: what is left is the first touch of a line, whoever makes it.
The aims of 1.35 times, and of twice Charm4py, are missed and not shown.
