# Figures of 0.4.0 and 0.5.0

Subject: Speed and its measurement

What the manual's page of benchmarks said before [0.6.0 was measured](1212-measuring-0.6.0.md), kept as it was. A few sections are of early builds of 0.6.0.

## Figures

These are from **one host**: a quiet 32-core AMD EPYC virtual machine, with Python 3.11, default settings and TLS. [Scale](../docs/scale.md) has real
machines and large clusters. 0.4.0 is 751b502 unless a section names another commit, and 0.3.0 is 857a366. The two ran in turn.
A figure is the median of three runs, with its range, unless it says otherwise. Times are in ms. Every answer and landing was right.

0.4.0 gives each live task a process of its own. It is level with 0.3.0 on the Kestrel run, **much slower on empty tasks**, and far better beside a sleeping batch, many code versions or a large table.
It keeps up beside all three at once, but **first steps wait for cold nodes to import pandas**.

### The cost of 0.5.0

The other figures on this page are of 0.4.0, unless they name a build. On the Kestrel run below, 08b5177, a late build of 0.5.0, and 0.4.0 (12a1053) ran in turn, five times each.

| | 08b5177 | 0.4.0 |
|---|---|---|
| checked tasks/s per core, each run | 2,736, 3,120, 2,844, 3,689, 3,667 | 3,170, 2,934, 3,032, 4,134, 3,712 |
| CPU in task code | 52% | 55% |
| job p99 | 82 (65 to 90) | 79 (58 to 91) |
| `into` p99 | 43 (28 to 58) | 49 (47 to 52) |
| runs that count, with steps within 50 ms | 3 of 5 | 3 of 5 |

The host's speed drifted, so compare pairs: their median is 0.94 of the rate (0.86 to 1.06). Two earlier builds had 0.94 and 0.95, in three pairs each. Which of the fixes cost it was not measured.

### The Kestrel run

```sh
taskset -c 0-15 hopstep bench --nodes 16 --workers 1 --size short --steps-per-ms 6000 --closed --depth 96
```

Nodes, workers, generators and 60 sessions share 16 cores, for 15 s. These are nine runs of each, in two sets, of which the second is at b24905e.

| | 0.4.0 | 0.3.0 | aim |
|---|---|---|---|
| checked tasks/s per core | **3,604** (2,797 to 4,281) | 3,521 (2,790 to 4,189) | at least 0.3.0's: **not shown**. 1.3 times it: **missed** |
| tasks/s | 56,219 (43,439 to 66,789) | 54,276 (42,609 to 63,913) | |
| CPU in task code | 55% (53 to 56) | 55% (54 to 56) | 75%: **missed** |
| children on another node | 67% | 93% | half: met |
| job p99 | 68 (56 to 86) | 60 (51 to 76) | 100: met |
| `into` p99 | 42 (29 to 59) | 38 (28 to 42) | 10: **missed** |
| `follow` p99 | 30 (24 to 31) | 20 (17 to 24) | 10: **missed** |
| `next` p99 | 15 (13 to 24) | 11 (10 to 14) | 10: **missed** |
| runs that count | 8 of 9 | 9 of 9 | |

The hosts' speed drifted by more than the releases differ: taken apart, the two sets give 0.93 and 0.97 of 0.3.0's median. 0.4.0 gets there partly by
[keeping more children at home, and a one-slot node on one core](270-a-home-core.md). As 4 nodes of 4 slots with no sessions, ff8320c did **0.85** of 0.3.0's rate per core, in one pair.

### Empty tasks

A job is a root, 4 children and 12 leaves that do nothing. Four clients keep 64 jobs each in flight, for 4 s after a warm-up. They share 16 cores with 4 nodes of 4 slots.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| tasks/s | **177,650** (166,592 to 185,576) | 484,504 (472,825 to 542,096) |

That is 0.37 of 0.3.0's rate. Ray was not run on this job again. Beside 0.3.0, tuned Ray 2.61 did 3,485 (1,896 to 3,702), so the aim of 100 times Ray is now **missed**.

### One large node

`hopstep bench --closed --size short --sessions 0 --depth 192`, with `--nodes` and `--workers` as below, on one quiet virtual machine with 32 EPYC cores.
These are three alternated runs of 4 s, of [a trial build](1100-one-node-on-many-cores.md) without LTO.

| | tasks/s | cores busy |
|---|---|---|
| One node of 32 slots | **65,541** (61,526 to 70,111) | 25 |
| The same with no ring threads | 37,781 (37,207 to 37,951) | 14 |
| 32 nodes of one slot | 77,892 (70,662 to 80,283) | 31 |

So the aim that one node does as much as 32 small ones is **missed**, at 0.84.

### Beside one neighbour

0.4.0 is cd387eb here. The cluster is 4 nodes of 4 slots on 16 cores, and the clients have 16 others. Production is 50 jobs a second, each a parent and
4 children, timed from when it was due. It runs for 8 s alone and 8 s beside the neighbour, whose first task has already run. A p99 is thus the fourth slowest of 400 jobs.
The same program ran in turn on Ray 2.61, with its bookkeeping switched off. Alone, p99 is 1.7 to 2.1 on hopstep and 18 to 34 on Ray.

The aim is a p99 within twice that alone, plus 5 ms.

| neighbour | job p99 | on Ray | neighbour's tasks/s | on Ray | aim |
|---|---|---|---|---|---|
| a batch of 3,000 sleeps of 50 ms | 2.9 (2.9 to 3.3) | 1,328 (560 to 2,427) | 317 (316 to 317) | 207 (201 to 215) | met |
| 60 code versions that import pandas, offering 120 tasks/s | 6.4 (6.0 to 6.7) | no result | 119 (115 to 119) | no result | met |
| look-ups in a 100 MB array | 2.3 (2.3 to 2.8) | 26 (25 to 67) | 17,473 (17,316 to 17,878) | 775 (449 to 787) | met |

Ray's p50 beside the batch was 16 to 23. Its one run beside the versions ended without a result, for a reason that is not known.

`python benchmarks/neighbours.py --seconds 4` runs the same production beside other neighbours. These are one run each, where a p99 is the second slowest of 200 jobs.

| neighbour | job p99 alone | beside it | neighbour's tasks/s | aim |
|---|---|---|---|---|
| a batch that computes for 50 ms a task | 1.7 | **8.6** | 315 | **missed** |
| the same, launched by tasks | 1.7 | **9.2** | 315 | **missed** |
| a batch of 200,000 that compute for 0.2 ms | 1.4 | **12.3** | 66,671 | **missed** |
| 9,000 jobs that wait 4 s on one ref | 1.4 | 5.4 | 2,190 | met |
| a script with pandas, edited and rerun without a rest | 1.8 | **9.4** | 121 | **missed** |
| tasks that crash their workers | 1.5 | **13.8** | 537 | **missed** |

### Beside three neighbours

```sh
taskset -c 0-15 hopstep bench --nodes 16 --workers 1 --size short --steps-per-ms 6000 --rate 10000 \
    --warmup 10 --duration 10 --beside batch --beside checkouts --beside table
```

0.4.0 is cd387eb here. Everything starts cold and shares 16 cores, the 60 engineers' processes too. Production keeps up, but **no run counted**, as steps are too slow.

| tasks/s, of 10,000 offered | job p99 | `into` p99 | `follow` p99 | the batch's tasks/s, of 320 possible |
|---|---|---|---|---|
| 10,091 (10,088 to 10,091) | 90 (83 to 92) | **601** (448 to 800) | **277** (244 to 386) | 312 (311 to 312) |

Every node [imports pandas](230-one-import-for-a-node.md) as the engineers start. Job p99 is 88 to 136 in each of the first three seconds, and 19 to 27 after them.
The median `into` or `follow` takes 6 to 8.

### Large values

One run each, on 4 nodes of 4 slots. 0.4.0 is 0f3e06d here.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| a task that reads a dict of a million entries by ref: the first; the median of the next 15, ms | 323; 43 | 353; 284 |
| memory that 30 tasks with one 100 MB array add, over the nodes and the client, MiB | 1,270 | 6,318, with only 16 running |
| a client with 8 GB of unread 10 MB results, resident MiB | 1,428 | 7,668 |

The rest are from `python benchmarks/large.py CASE [SIZE]`. They are single runs of the **development build**, on 24 cores of a 32-core EPYC host with a load of 50 to 240.

Memory is what the case adds over the client, 4 nodes of 4 slots and their workers. Shared pages count once.

| case | size: MiB | larger size: MiB |
|---|---|---|
| `table`: 30 tasks with one 100 MB array | 478, and 885 while it spreads | |
| `marked_chain`: a marked recursion | 1,500 deep: 126 | 9,000: 553 |
| `chain`: the same, unmarked | 1,500 deep: 86 | 9,000: 326 |
| `error`: an exception that climbs it | 900 deep: 195 | 9,000: 737 |
| `closures`: dropped, 5 MB each | 200: 226 | 2,000: 296 |
| `debug_runs` | 40: 2 | 400: 3 |
| `unread`: results of 10 MB | 200: 1,620 | 800: 1,955 |

Below, another client sends one empty task at a time to a node of 2 slots. The figure is the CPU time that the node's thread used while such a task was under way.

| case | p99, ms | worst, ms |
|---|---|---|
| `marked_job`: a task launches and gets 190,000 | 28 to 40, in three runs | 120 to 381 |
| `job`: the same, unmarked | 60 | 262 |
| `steps`: 30 steps in that task, and a detach | 93 | 375 |
| `marked_argument`: 900,000 ints | 1.3 | 2.5 |

So a job of that size is still noticed. Its longest turn is when the node's table of objects doubles.

An empty task takes 23 to 25 µs of CPU in that build (`catch`). A catch on another function makes that 25, and one on this function with a false condition 28 to 30.

A client sent 1.004 copies of a 10 MB function to reach 32 nodes. An array of 8 GiB took 65 to 99 s to reach its reader, by `put`, as an argument or as a result ([journal](252-values-of-8-gib.md)).

### Catches and snapshots

`benchmarks/catches.py` times tasks that do not match, by their thread's CPU time. The first three columns are for one turn of a loop.
These are medians of five rounds, in a development build on a busy host, where the same loop can differ by half between runs.

| ns, on Python 3.11 / 3.14 | arithmetic | a call of another function | a pass of the catch's line | an empty task |
|---|---|---|---|---|
| no catch | 66 / 45 | 46 / 39 | 45 / 37 | 4,600 / 4,400 |
| by result, on the task's function | 64 / 45 | 47 / 36 | 48 / 39 | 10,800 / 8,000 |
| by line | 69 / 53 | 129 / 48 | 3,200 / 1,400 | 6,700 / 6,200 |
| by line, for a task that `sample` leaves out | 61 / 30 | 46 / 36 | 39 / 35 | 4,700 / 4,400 |

A snapshot of a dataclass holds its task for 0.2 to 0.3 ms. One with a value that has its own `repr` takes 2 to 4 ms, and 27 to 29 ms in a task
that uses 500 MiB. Each is a median of 20.

### Recording

The Kestrel run, on three nodes of one slot that share three cores of a busy host, with an optimised build without LTO. Each figure is the median of alternate runs of 4 or 5 s, with their range.

`hopstep bench --closed --sessions 0 --size SIZE --record SHARE`

| size | jobs recorded | tasks/s per core | share of CPU in task code |
|---|---|---|---|
| short | none | 1,941 (1,640 to 2,126) | 32.9% |
| short | one in 100 | 1,986 (1,859 to 2,018) | 33.3% |
| short | all | 1,851 (1,715 to 1,922) | 32.2% |
| typical | none | 410 (393 to 423) | 65.3% |
| typical | all | 409 (404 to 422) | 65.0% |

So recording every job costs short tasks 2 to 5%, where the aim is 5%. The runs vary too much to show the aim of 1% for one job in 100.

### Each feature

`python benchmarks/wide.py --runs 3` times each feature. It was not run for this page on 0.4.0, and [the journal](180-measuring-0.4.0.md) keeps 0.3.0's table.
**The figures for saved jobs are 0.3.0's**, at 545a640.

Saved jobs, each submitted and its result read, on 16 cores. The aim of 20,000 a second is met.

| run | 4 nodes | 5 nodes |
|---|---|---|
| `wide.py saved_jobs --scale 2 --nodes N`: 8 clients of 64 threads, jobs a second | **27,690** (25,580 to 29,290) | **24,080** (22,190 to 25,070) |
| one client of 64 threads | 7,290 (6,720 to 8,150) | 6,540 (6,110 to 7,900) |
| one job at a time, ms | 3.1 (2.8 to 3.8) | 3.7 (3.4 to 4.1) |
| `hopstep bench --entry saved --size none --closed --depth 256 --generators 4 --sessions 0 --duration 5`: jobs of 17 tasks a second | 5,860 (5,810 to 5,960), p99 86 ms (84 to 115) | |

## What the debugger costs

### With no session

On the Kestrel run every estimate of the cost is under 3%, but several intervals reach past it, so the promise is **not shown**.
On tasks that do nothing it is **missed for latency**, which is 5 to 8% higher at 70%. These are of 59a6ef5, a build of 0.5.0 before its last fixes, in three runs of 32 rounds.

```sh
make overhead ARGS="--rounds 32"
```

This builds hopstep with and without the debugger, and cuts the host into tracks of 4 cores. A round starts and warms four clusters
of 4 nodes on one track: one without the debugger, a control from a copy of that build, one with it, and one where a session has come and gone. They take turns at the
same seeded slices, first at saturation and then at 70% of the debugger-free rate. A slice has a gap of 0.4 s, a ramp of 0.3 s and 0.5 s that count. `empty` is a tree of 17
tasks with no arguments and no work, and `short` is Kestrel. Costs are against both debugger-free clusters. Each is a geometric mean
over the rounds, with a 95% interval by Student's t.

Latency is too noisy to show 3% directly. So one cluster also gets 10% more load, and the rows "from throughput" scale that effect by the cost at saturation.

The table below was made with slices of 0.1 and 0.2 s and no gap. Those mostly time a node as it begins to batch, so it understates saturation and its latencies are unreliable.

| tasks | measure | without | cost | after a session | control | within 3% |
|---|---|---|---|---|---|---|
| short | tasks/s at saturation | 11,148 | +1.8% (+0.4 to +3.2) | +2.1% (+0.6 to +3.7) | -0.8% (-2.3 to +0.7) | unclear |
| short | p99 of a round, ms | 38.8 | +2.4% (-0.7 to +5.6) | +2.0% (-0.9 to +5.0) | +1.9% (-2.0 to +6.0) | unclear |
| short | p99 of a slice, ms | 29.2 | +1.0% (-0.4 to +2.4) | +1.4% (+0.1 to +2.8) | +0.1% (-1.6 to +1.7) | yes |
| short | p50, ms | 10.3 | +1.6% (+0.4 to +2.9) | +1.7% (+0.5 to +3.0) | +0.0% (-1.4 to +1.5) | yes |
| empty | tasks/s at saturation | 44,956 | +2.4% (+1.1 to +3.7) | +2.4% (+1.0 to +3.8) | -0.1% (-1.6 to +1.4) | unclear |
| empty | p99 of a round, ms | 21.1 | +8.2% (+5.1 to +11.5) | +6.4% (+3.6 to +9.3) | +0.4% (-3.2 to +4.2) | **no** |
| empty | p99 of a slice, ms | 14.0 | +5.4% (+3.8 to +7.1) | +6.7% (+5.2 to +8.2) | -0.2% (-1.9 to +1.7) | **no** |
| empty | p50, ms | 6.2 | +6.2% (+4.4 to +8.0) | +7.9% (+6.2 to +9.5) | -1.0% (-2.5 to +0.5) | **no** |

0.4.0 ran in turn with it. Without the debugger it did 53,012 empty tasks a second and 10,836 short ones. Its cost in a slice's p99 was +4.5% (+2.8 to +6.2) and +0.3% (-1.1 to +1.8).

A slice holds only a hundred or two jobs, so its p99 is one of its
slowest few, and a rare stall weighs less there than in a round's. The intervals are for one pair of binaries: another compilation inlines differently.
Release builds [link the code that a cluster runs together](100-code-layout.md), from a list of functions that `make layout` renews.
The present list comes from the build with the debugger alone, which may favour that one.

`make instructions` counts user-space instructions for each empty task under Callgrind (3.27 works, 3.19 does not): a client,
a node and its workers, over 500 nested jobs. It leaves out the kernel and traffic between nodes.
A node wakes more often on a busier host, so costs are taken at equal wake-ups, where a control differs by 0.2%. In optimised builds without LTO, on a busy host and before recording was added,
[the debugger added](1121-gating-hooks-on-each-record.md) 1.2%, and 2.8% beside a paused task.

## What sessions cost

```sh
make sessions
```

This gives a cluster half of the cores, and 60 engineers the rest. Each engineer has a process and a checkout with pandas.

1. **Cold starts** are counted on the idle cluster, as workers and core-seconds for each checkout's first job and each session's first round.
2. **The steady cost** comes from slices like those above, all on that one warm cluster. The engineers work six times as fast as in the Kestrel run, and the sixth root of the cost is reported, with its interval. It errs high, as queues grow faster than load. The baseline and the control run the same jobs undebugged.
3. **Cold starts under load** have a series of their own. New sessions begin, play one round and end, six times as often as if each engineer's lasted a minute (`--session-length`). That root is taken too. The verdict is on commands and cold starts together.
4. **A pause that lasts** costs the same at any pace, so its series has no root, and a verdict of its own.

The figures below come from whole runs of `hopstep bench` in turn, with the cold starts inside them.

These are of b309317, a late build of 0.5.0, in three such runs with their nine rounds pooled. The cluster has 16 cores. Each of 60 engineers has a process and a checkout with pandas, on the other 16.
The undebugged runs launch the engineers' jobs at the same moments with no session. Each cluster first has an undebugged run of 3 s, and the sessions start cold inside the 8 s. Costs, intervals and the control are as above.

The promise of 3% is **missed for p99, which doubled**, and **not shown** for throughput.

| production | undebugged | with sessions | cost | control | within 3% |
|---|---|---|---|---|---|
| tasks/s at saturation | 49,474 | 49,486 | 0.0% (-9.0 to +9.9) | -1.8% (-8.4 to +5.4) | unclear |
| job p99 at 70%, ms | 92 | 185 | **+101%** (+22 to +233) | +20% (-12 to +64) | **no** |
| job p50 at 70%, ms | 14.0 | 15.8 | +13% (0 to +28) | +16% (+1 to +32) | too noisy |
| the cluster's cores used at 70% | 13.8 | 14.6 | +5.9% (+2.9 to +9.1) | +3.9% (+0.4 to +7.6) | too noisy |

A run's p99 was 40 to 202 undebugged, and 119 to 354 with sessions. Both kinds of run fork the checkouts' workers in their first two seconds, which on 0.4.0 set the p99. Debug workers have the same CPU priority as production's.
On 0.4.0, three pairs of such runs differed too much to tell, and sixty sessions that shared one client and the cluster's cores raised p99 by 31% (13 to 42).

| step at 70%, ms, in each of the three runs | p50 | p99 | limit of 50 | aim of 10 |
|---|---|---|---|---|
| `into` | 9.7, 11.5, 10.3 | **104, 105, 102** | **missed** | **missed** |
| `follow` | 10.0, 11.8, 10.5 | 37, 46, 41 | met | **missed** |
| `next`, with its locals | 4.0, 4.9, 4.3 | 17, 20, 22 | met | **missed** |
| `into` or `follow`, to a node where the session has stopped before | 8.7, 10.5, 9.2 | 34, 40, 41 | met | **missed** |

With `--pace 8`, the engineers start together and give eight commands a second. In one pair of runs on 0.4.0 (cd387eb), **job p99 was 663 with sessions**, and 1,594 undebugged. With sessions it was
down to 44 by the fourth second. `into` had a p99 of 234, and `follow` of 159.

## Module state and new code

A launch checks the state that its task can reach. These figures are from 0.5.0, whose checks of values are still in use.

| the task reads | CPU time of `.remote()` |
|---|---|
| small globals | 1 to 5 µs |
| a dict of a million numbers, strings or tuples of them | 2 µs |
| a list of 5,000 numbers | 3 to 4 µs |
| a list of a million numbers | 0.3 to 0.5 ms |
| an array of 1 MB | 60 to 70 µs |
| an array of 100 MB | 5 ms |
| a dict of 100,000 lists | 8 to 12 ms |
| a large library that is kept in the program's folder | 55 to 450 µs |

`python benchmarks/starts.py` times a new version's first task. These are medians, on one host of 32 cores with a load of about 80.

| code | first version | later versions | a bare fork | a worker's own memory |
|---|---|---|---|---|
| a script | 18 ms | 15 ms | 3 ms | 2.6 MiB |
| 50 modules of 100 functions | 315 ms | 39 ms | 3 ms | 8.2 MiB |
| pandas, pyarrow and pydantic | 695 ms | 19 ms | 7 ms | 3.5 MiB |
