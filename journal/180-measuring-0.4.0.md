# Measuring 0.4.0

Subject: Speed and its measurement

## The problem

0.4.0 was built on an overloaded host, where timings say little. So it was measured on a quiet one, in turn with 0.3.0 (857a366).
[Benchmarks](../docs/benchmarks.md) has the medians and the method. This entry has what they mean, the single runs, and the figures of 0.3.0 that left that page.

## What it showed

- **The cost of a process for each task was not won back.** A crude trial had cost 29% of the Kestrel number, and the release is 22% below 0.3.0.
  On empty nested tasks it is 64% below. These runs compare whole releases, so they do not say how much of that is [the processes](120-a-process-for-each-task.md).
- **One warm neighbour is harmless, but three cold ones are not.** An earlier run with all three and a warm-up of 2 s fell to 286 tasks/s, which was put down to
  forks and imports. With [a bound on the jobs under way](171-a-storm-of-forks.md) and a warm-up of 10 s it does 3,947 to 6,335 of the 10,000 offered, and is still seconds behind at the end.
  Only 4 to 9% of the CPU was in task code, with 12 to 16 cores busy. It was not profiled. It is the first thing to look at next.
- **Sessions cost more at the same rate.** That rate is nearer to 0.4.0's saturation, where a little more work lengthens queues more. The cores that sessions add are about the same in both releases.
- Two variants of the neighbours miss their aim: a CPU-bound batch, and 9,000 jobs that wait on one ref. Each ran once. In the second, p50 did not move (1.4 to 1.5 ms), so the harm is a short stall.

## The single runs

| in order | 0.4.0 | 0.3.0 |
|---|---|---|
| Kestrel, tasks/s per core | 2,967; 2,863; 2,887 | 3,125; 3,720; 3,880 |
| empty tasks a second, 0.4.0 at 0f3e06d | 196,588; 174,284; 191,828 | 506,409; 476,527; 484,173 |
| the same at 985ae3a | 176,486; 174,960; 181,768 | 502,673; 480,990; 487,156 |
| job p99 at 30,000 tasks/s with sessions, ms | 37.5; 46.8; 52.5 | 31.8; 29.4; 27.4 |
| the same undebugged | 33.1; 35.7; 36.9 | 25.3; 26.6; 26.3 |

The runs beside one neighbour and those of large values are from 0f3e06d. Placement and the check of module state changed after it, and they were not repeated.
Nested batches, batches of 200,000, and typical tasks were not measured here.

The rest of this entry is the page for 0.3.0, as it stood. "hopstep" in it is 0.3.0.

## The figures of 0.3.0

All are of 0.3.0 at 545a640 unless they name another release, and from **one host**: a 32-core AMD EPYC virtual machine, with Python 3.11, default
settings and TLS. Nodes, workers, generators and sessions share 16 cores, as 4 nodes of 4 slots. [Scale](../docs/scale.md) has real machines and large clusters.

A figure is the median of three runs, with its range. Everything was run in three passes, in turn with 0.2.0 where that is shown. **The third pass was disturbed:**
the machine's cores waited 488 s for their host's, against 3 and 19 s in the others. It is counted, and gives most of the Kestrel run's worst ends.

### The Kestrel run

With 60 sessions and `--steps-per-ms 6000`, for 15 s (12 s with typical tasks). Times are in ms.

| run | tasks/s | per core | in task code | job p99 | `into` p99 | `follow` p99 | `next` p99 | counts |
|---|---|---|---|---|---|---|---|---|
| `--size short --closed --depth 96` | 63,818 | **4,346** (3,320 to 4,486) | 65% | 44 (42 to 70) | 20 (17 to 28) | 21 (19 to 30) | 12 (11 to 18) | 3 of 3 |
| the same on 0.2.0 | 58,095 | 3,936 (3,006 to 4,120) | 65% | 49 (45 to 74) | 32 (28 to 43) | 31 (29 to 41) | 19 (19 to 31) | 3 of 3 |
| `--size short --load 0.7` | 41,868 | 3,322 (2,552 to 3,398) | 59% | 31 (28 to **695**) | 13 (12 to 58) | 14 (14 to 74) | 8 (8 to 55) | 2 of 3 |
| `--size typical --closed --depth 12` | 6,554 | 486 (476 to 544) | 84% | 67 (60 to 91) | 22 (19 to 31) | 20 (19 to 33) | 11 (10 to 21) | 3 of 3 |
| `--size typical --load 0.7` | 5,599 | 481 (380 to 519) | 84% | 110 (99 to 138) | 20 (19 to 43) | 22 (16 to 45) | 16 (14 to 23) | 1 of 3 |

Every answer and landing was right. The aims of 75% in task code for short tasks, of 85% for typical ones, and of steps under 10 ms at p99, are **missed**.
The share in task code is the same as in 0.2.0, so the higher rate per core may be the host's drift. [The journal](87-where-the-time-goes.md) shows where the rest goes.

### Beside Ray

A job is a root, 4 children and 12 leaves, spread over the nodes, written once against Ray's API. The three ran in turn on the same
cores, for 4 s after a warm-up, and for 2 s with one job at a time. Ray 2.61 had 4 nodes, its bookkeeping switched off, and one client with 8 jobs. hopstep had four
clients with 64 jobs each (32 with working leaves). A working leaf took 0.35 to 0.52 ms with all cores busy.

| | hopstep | 0.2.0 | Ray | ratio to Ray | aim |
|---|---|---|---|---|---|
| tasks that do nothing, a second | 497,926 (282,833 to 519,771) | 460,194 (392,751 to 460,547) | 3,485 (1,896 to 3,702) | **143** | 100: met |
| the same with 8 jobs a client | 226,453 (218,250 to 228,608) | | | 65 | |
| one such job at a time, p50 ms | 1.3 (1.3 to 1.4) | 1.4 (1.4 to 1.9) | 17.6 (17.0 to 19.8) | 13 | |
| working leaves, tasks a second | 53,240 (50,286 to 60,886) | 53,508 (33,469 to 58,182) | 3,544 (3,451 to 3,736) | 15 | |
| that, against the same cores doing the bare leaves | 94% (87 to 120) | 90% (77 to 101) | 6% (5 to 8) | | 80%: met |
| one job of working leaves at a time, p50 ms | 2.4 (2.3 to 2.9) | 2.6 (2.2 to 3.2) | 18.2 (17.9 to 19.2) | 8 | 10: **missed** |
| the same, p99 ms | 3.2 (3.2 to 3.8) | 3.4 (3.0 to 5.2) | 22.2 (22.1 to 23.6) | 7 | 10: **missed** |

The bare leaves ran for 2 s just before. A share over 100% means that the cores' speed changed in between, so that row is rough.

### Each feature

`python benchmarks/wide.py --runs 3`, with 4 nodes of 3 slots and the client on 12 cores. Every answer is checked.
A time for one task is a batch's time over its size, unless it says one at a time. These times differ twofold or more between hosts.

| what | time |
|---|---|
| `import hopstep`; an embedded `init()`; its first task | 2.6 ms; 84 ms (70 to 127); 58 ms (44 to 71) |
| `.remote()` in a client; `get` of a ready ref | 2.4 µs (2.0 to 2.5); 2.2 µs (1.5 to 2.7) |
| one task at a time: from one thread; from 64 | 406 µs (364 to 468); 143 µs (138 to 186) |
| a fan-out of 100,000: from a client; from a task | 0.57 s (0.48 to 0.77); 0.64 s (0.55 to 0.80) |
| `wait` on 10,000 refs, one by one: in a client; in a task | 0.23 s (0.21 to 0.27); 1.3 s (1.1 to 1.5) |
| `get` in a task, one at a time, of refs from another machine | 306 µs (243 to 321) |
| a chain of 1,000: as arguments; as recursion | 302 ms (265 to 362); 443 ms (423 to 595) |
| a task under `asyncio.gather`; one that raises; one that is given a lambda | 95 µs (88 to 117); 42 µs (36 to 56); 57 µs (52 to 63) |
| an instance of the script's dataclass, there and back | 434 µs (297 to 484) |
| a list of 100,000 objects, there and back | 0.68 s (0.55 to 0.88) |
| a numpy array there and back: 800 bytes; 1 MB | 29 µs (26 to 29); 3.8 ms (3.4 to 3.8) |
| 100 MB there and back: bytes; an array | 0.61 s (0.56 to 0.62); 0.42 s (0.41 to 0.50) |
| 100 MB read on all 4 nodes: bytes; an array | 0.84 s (0.82 to 1.14); 0.82 s (0.62 to 1.08) |
| a second of sleeps in every slot: of 10 ms each; of 100 ms with `num_cpus=0.1` | 1.04 s; 1.34 s |
| a marked task that does nothing | 24 µs (21 to 24) |
| `fibonacci(30)`, unmarked; marked, with a breakpoint elsewhere | 139 ms (133 to 150); **937 ms** (928 to 1,020) |
| the same on Python 3.12, with 0.2.0 on a faster host | 57 ms (55 to 106); 76 ms (62 to 92) |
| a frame with a million-item list: locals; an expression that needs a fork | 1.6 ms (1.4 to 2.0); 6.6 ms (6.6 to 7.0) |

Memory is the proportional set size, in MiB.

| what | memory |
|---|---|
| an idle node with one worker, beside other nodes | 18 |
| the same beside only its client; alone on its host | 25; 27: the aim of 20 is **missed** |
| 0.2.0: 4 nodes of one slot and a client, every 20 million of 100 million tasks (`wide.py long_run --scale 50 --timeout 1500`, one run) | 128, 126, 133, 135, 135 |
| the cluster and a client that launches 600,000 tasks at ten times capacity, and keeps their refs | 883 (881 to 891), with the slots 79% busy (79 to 86) |

A node gives back the memory of a burst after a second or two with no work. A client keeps its own.

## What sessions cost in 0.3.0

```sh
taskset -c 0-15 make sessions ARGS="--rounds 9 --no-control"
```

This alternates runs with 60 sessions and the same runs `--undebugged`, which launch the engineers' jobs at the same moments with no
session. Each lasts 15 s, with short tasks (calibrated at 8,607 steps a millisecond), and the sessions start cold inside it. Their own processes and their debug workers
share the 16 cores with production. The promise of 3% is **not met**: the estimates for p99 are far above it, and throughput is too noisy to tell.

| production | undebugged | with sessions | cost, all 9 rounds | cost, the 6 undisturbed |
|---|---|---|---|---|
| saturation, tasks/s | 44,535 | 39,479 | +13% (-6 to +35) | +2.9% (-7.8 to +14.9) |
| saturation, cores in task code | 10.6 | 9.5 | +12% (-1 to +26) | +4.5% (+1.1 to +8.0) |
| job p99 at 70%, ms | 38.3 | 61.8 | +62% (-3 to +170) | +23% (+2 to +47) |
| job p50 at 70%, ms | 10.9 | 17.2 | +58% (-28 to +248) | +13% (-8 to +39) |
| cores used at 70% | 12.1 | 12.5 | +2.7% (0.0 to +5.5) | +1.9% (-2.1 to +6.1) |

Figures are geometric means over all nine rounds, and intervals are 95% by Student's t. Each pass had three rounds, and found its own 70%. The last column leaves
out the disturbed pass, which was decided after seeing it. Its worst round had a job p99 of **1,110 ms** with sessions, and 125 without. Cores in task code do not
depend on a core's speed, and were fewer with sessions in all nine rounds.

| at 70%, ms | count | p50 | p99, all 9 rounds | p99, the 6 undisturbed | aim for p99 |
|---|---|---|---|---|---|
| `into` | 2,113 | 6.0 | 37 | 14.2 | 10: **missed** |
| `follow` | 1,989 | 6.7 | 40 | 16.7 | 10: **missed** |
| those two, as a session's first step on a node | 1,042 | 6.8 | 49 | 15.1 | 50: met |
| those two, later | 3,060 | 6.2 | 35 | 14.9 | 10: **missed** |
| `next`, with its locals | 927 | 3.2 | 19 | 8.3 | 10: met only undisturbed |
| an expression that needs no fork | 909 | 1.5 | 12 | 5.0 | 10: met only undisturbed |
| setting a breakpoint, launching a job and stopping there | 2,237 | 10.4 | 1,017 | 46 | |

These engineers run one version of the code, so they share debug workers. Sessions with different versions each fork their own, for about
9 ms of CPU a worker ([journal](112-when-sessions-leave.md)).

## What the debugger cost in 0.3.0 with no session

From 144 rounds on 24 cores, at 545a640. The host's other 8 cores ran builds and simulations.

| tasks | measure | without | cost | after a session | control | within 3% |
|---|---|---|---|---|---|---|
| short | tasks/s at saturation | 14,736 | +0.0% (-0.6 to +0.7) | -0.3% (-1.0 to +0.4) | -0.3% (-1.0 to +0.4) | yes |
| short | p99 of a round, ms | 31.8 | +1.3% (-0.8 to +3.5) | +1.2% (-1.1 to +3.5) | +0.6% (-1.5 to +2.7) | unclear |
| short | p99 of a slice, ms | 24.4 | +0.0% (-1.0 to +1.0) | +0.7% (-0.4 to +1.7) | +0.0% (-1.2 to +1.2) | yes |
| short | p50, ms | 9.6 | +0.5% (-0.4 to +1.4) | +1.2% (+0.3 to +2.1) | +0.6% (-0.4 to +1.5) | yes |
| empty | tasks/s at saturation | 119,921 | +1.0% (+0.3 to +1.8) | +1.7% (+1.0 to +2.4) | +0.0% (-0.9 to +0.9) | yes |
| empty | p99 of a round, ms | 14.2 | +2.5% (-1.3 to +6.4) | +2.1% (-1.1 to +5.4) | -4.9% (-9.0 to -0.7) | too noisy |
| empty | p99 of a slice, ms | 10.0 | +3.5% (+2.2 to +4.9) | +3.8% (+2.6 to +5.1) | -0.4% (-1.9 to +1.1) | unclear |
| empty | p50, ms | 4.8 | +3.4% (+2.4 to +4.4) | +4.4% (+3.5 to +5.3) | +0.2% (-1.0 to +1.4) | **no** |

Instructions for each empty task, under Callgrind. These are medians of three runs on a busy
host, where the node's count varies with its timers. The cost **misses** the aim of 1%.

| build | client | node | workers | total | cost, with its range |
|---|---|---|---|---|---|
| without the debugger | 2,987 | 19,321 | 17,867 | 40,175 | |
| with it | 3,058 | 20,355 | 18,121 | 41,499 | 3.1% (2.8 to 4.9) |
| after a session has come and gone | 3,145 | 20,149 | 18,119 | 41,457 | 3.5% (3.2 to 3.8) |
