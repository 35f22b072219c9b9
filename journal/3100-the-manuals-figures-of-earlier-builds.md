# The manual's figures of earlier builds, on one host

Subject: Speed and its measurement

The manual had these until [the finished 0.7.0 was measured](3101-measuring-0.7.0.md). They are as it gave them, so "this page" is the manual's, and "today" is before that.

## Figures

These are from **one host**: a quiet 32-core AMD EPYC virtual machine, with Python 3.11, default settings and TLS. [Scale](../docs/scale.md) has real
machines and large clusters. 0.4.0 is 751b502 unless a section names another commit, and 0.3.0 is 857a366. The two ran in turn.
A figure is the median of three runs, with its range, unless it says otherwise. Times are in ms. Every answer and landing was right.

0.4.0 gives each live task a process of its own. It is level with 0.3.0 on the Kestrel run, **much slower on empty tasks**, and far better beside a sleeping batch, many code versions or a large table.
It keeps up beside all three at once, but **first steps wait for cold nodes to import pandas**.

### A build of 0.7.0

A build of 0.7.0, 9c5e75af, ran [the Kestrel run](#the-kestrel-run) in turn with 0.6.0 (d0c4e142), with `--seed 9317`. Both came from `pip install .`.

| each run | 9c5e75af | 0.6.0 |
|---|---|---|
| checked tasks/s per core | 3,702, 4,270, 4,322, 4,248, 3,892 | 3,157, 3,063, 3,636, 3,834, 3,514 |
| CPU in task code | 60% | 51 to 52% |
| children on another node | 57% | 67 to 68% |
| job p99 | 75, 63, 62, 65, 68 | 79, 81, 68, 65, 71 |
| job p99 in the first second | 108, 89, 105, 118, 98 | 107, 98, 77, 82, 97 |
| `into` p99 | 20, 17, 25.3, 22, 21 | 41, 29, 34, 27, 42 |
| `follow` p99 | 21, 17, 18, 20, 23 | 37, 31, 30, 31, 31 |
| breakpoint p99 | 90, 180, 160, 151, 162 | 103, 93, 84, 69, 115 |
| runs that count | 5 of 5 | 5 of 5 |

The medians give **1.21 times** the rate, and the pairs 1.11 to 1.39, as the host's speed drifted. The aim of 1.35 is missed, and part of the gain may be that fewer children change node.
Steps meet the aim of 25 ms in four runs of five. The slowest breakpoints are worse than 0.6.0's.

### The cost of 0.6.0's fixes

On the Kestrel run below, two late builds of 0.6.0 each ran in turn with da515c39, four times.

| | 6725f6a1 | da515c39 | 842785cd | da515c39 |
|---|---|---|---|---|
| checked tasks/s per core, each run | 3,701, 3,995, 4,020, 3,559 | 3,604, 3,637, 3,836, 3,779 | 3,391, 3,499, 3,571, 3,082 | 3,195, 3,842, 3,681, 3,231 |
| job p99 | 63 (60 to 70) | 66 (64 to 69) | 71 (69 to 81) | 70 (63 to 76) |

The pairs gave 0.94 to 1.10 of the rate, and then 0.91 to 1.06, so a cost of a few percent would not show. One run of 842785cd missed the limit of 50 ms for steps.
On a slower host, 762e3db0 gave 2,627, 2,922 and 2,859 in turn with da515c39's 2,703, 2,658 and 2,857. Their `into` p99 was 49, 66 and 65 ms against 54, 49 and 37, so two of its runs missed that limit, and one of da515c39's.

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

A build of 0.7.0 with no optimiser's profile ran such jobs as 8 nodes of one slot, with its clients on the same 8 cores. It did 140,584 tasks/s (122,332 to 172,658), and Charm4py
79,170 (74,200 to 79,946) on those cores. That is 1.8 times, so the aim of twice is **not shown**.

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

### Labels

`benchmarks/labels.py` times a launch by its thread's CPU time, as the median of nine rounds. This is a development build, with two nodes and the client on four cores of a busy host.

| µs | no labels | one label |
|---|---|---|
| A task | 2.8, or 4.1 with any `.options()` | 5.1 |
| A child, which inherits | 1.8 | 2.1 |
| A method's call | 2.5 | 5.5 |

With 30,000 live jobs and 200,000 recorded ones, `jobs`, `failures` and `logs` find one order by `--label` in 150 to 180 ms. Any command takes 150 ms there.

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

## A rush

`hopstep bench --rush 5 --duration 30` finds saturation, offers five times that for 30 s, and then `--load` for 5 s. Every production job has a [deadline](../docs/tasks.md#deadlines-and-overload) of 1 s.
The report gives the tasks of the jobs that ended in time as a share of saturation, and how long after the rush the last job was late. A dropped job fails no check.

With `--nodes 12 --workers 1 --sessions 0 --steps-per-ms 6000`, 97% of saturation ended in time, and the last late job came 1.4 s after the rush. That is one run of the **development build**, on four cores of a busy host.
[Other shapes](2880-jobs-that-can-end-in-time.md) gave 69% to 82% there. With short tasks the one generator can fall behind, and a loaded machine then gave about 20%.

## What the debugger costs

### With no session

The promise of 3% is **missed on tasks that do nothing.** On Kestrel's tasks it is met for throughput, and **not shown** for latency. These are of 842785cd, a build of 0.6.0 before its last small fixes.

```sh
make overhead ARGS="--rounds 8 --record rounds.json"    # three times, for 24 rounds
```

This builds hopstep with and without the debugger, and cuts the host into tracks of 4 cores. A round starts and warms four clusters
of 4 nodes on one track: one without the debugger, a control from a copy of that build, one with it, and one where a session has come and gone. They take turns at the
same seeded slices, first at saturation and then at 70% of the debugger-free rate. A slice has a gap of 0.4 s, a ramp of 0.3 s and 0.5 s that count. `empty` is a tree of 17
tasks with no arguments and no work, and `short` is Kestrel. Costs are against both debugger-free clusters. Each is a geometric mean
over the rounds, with a 95% interval by Student's t.

Latency is too noisy to show 3% directly. So one cluster also gets 10% more load, and the rows "from throughput" scale that effect by the cost at saturation.

| tasks | measure | without | cost | after a session | control | within 3% |
|---|---|---|---|---|---|---|
| short | tasks/s at saturation | 10,266 | +0.9% (-0.7 to +2.6) | -1.8% (-3.7 to +0.1) | -1.7% (-4.8 to +1.5) | yes |
| short | p99, ms | 35.5 | +2.8% (-4.6 to +10.8) | +7.5% (+1.3 to +14.1) | +8.6% (+1.0 to +16.7) | too noisy |
| short | the same, from throughput | | +2.1% (-2.0 to +7.9) | -4.0% (-10.5 to +0.3) | -3.8% (-13.8 to +4.6) | unclear |
| short | p50, ms | 10.8 | +0.6% (-2.9 to +4.3) | +7.3% (+3.5 to +11.2) | +4.0% (+0.6 to +7.4) | too noisy |
| short | the same, from throughput | | +1.6% (-1.5 to +5.9) | -3.1% (-8.1 to +0.2) | -2.9% (-10.6 to +3.4) | unclear |
| empty | tasks/s at saturation | 58,161 | +3.5% (+0.8 to +6.2) | +7.5% (+4.5 to +10.6) | +1.5% (-1.8 to +4.9) | **no** |
| empty | p99, ms | 16.2 | +25.4% (+3.5 to +52.0) | +21.1% (+9.0 to +34.5) | +19.3% (+4.0 to +36.8) | too noisy |
| empty | the same, from throughput | | +18.5% (+2.7 to +49.8) | +43.2% (+15.3 to +96.2) | +7.6% (-11.4 to +37.5) | **no** |
| empty | p50, ms | 5.3 | +18.4% (+6.0 to +32.3) | +22.4% (+11.2 to +34.7) | +12.6% (+3.7 to +22.2) | too noisy |
| empty | the same, from throughput | | +12.1% (+1.9 to +30.3) | +27.3% (+10.6 to +55.6) | +5.0% (-7.6 to +23.2) | **no** |

"Too noisy" means that the control differs from its own build. The intervals are for one pair of binaries: another compilation inlines differently.
Release builds [link the code that a cluster runs together](100-code-layout.md), from a list of functions that `make layout` renews.
The present list comes from the build with the debugger alone, which may favour that one.

`make instructions` counts what each empty task takes under Callgrind (3.27 works, 3.19 does not): a client, a node and its workers, over nested jobs.
It leaves out the kernel and traffic between nodes, and builds with no optimiser's profile. It fails if a cost is over its limit, if the debugger's code
is inlined into a task's path, or if a frame there grows by over 1 KiB. These are three runs with `--jobs 100`, on a quiet host. With no debugger a task takes 55,860 instructions.

| over the build with no debugger | instructions | misses in a simulated cache of 32 KiB |
|---|---|---|
| that build again | 0.0% | -2.2% |
| with no session | 2.2% | 2.4% |
| after a session | 2.2% | 2.2% |
| beside a pause | 4.0% | 10.7% |

The aims are 0.7% and 3%. The instructions **miss** theirs, and so do the misses beside a pause. A client that still holds a ref to a debugged result pays more than one that has dropped it. The timings above are from before the gate that these builds have. [Later ones](2720-one-gate.md#in-time) do not show the 3% either.

## What sessions cost

```sh
make sessions
```

This gives a cluster half of the cores, and 60 engineers the rest. Each engineer has a process and a checkout with pandas.

1. **Cold starts** are counted on the idle cluster, as workers and core-seconds for each checkout's first job and each session's first round.
2. **The steady cost** comes from slices like those above, all on that one warm cluster. The engineers work six times as fast as in the Kestrel run, and the sixth root of the cost is reported, with its interval. It errs high, as queues grow faster than load. The baseline and the control run the same jobs undebugged.
3. **A pause that lasts** costs the same at any pace, so standing pauses have a series of their own, with no root. They begin before a slice and end after it.
4. **A burst** has another, in which all the engineers stop and resume within the measured time. Each of the three has a verdict.

These are three runs of 842785cd with `--turns 10`, on Kestrel's short tasks. The promise of 3% is **missed for p99 beside pauses** in one run, and not shown in the others. For throughput it is met in one, and not shown in two.
Their "60 pauses" mixed standing pauses with the burst, so they compare with neither of today's series.

| production | undebugged | cost of stepping | control | cost of 60 pauses | within 3% |
|---|---|---|---|---|---|
| tasks/s at saturation | 43,440 | -1.2% (-3.4 to +1.0) | -0.1% (-2.1 to +2.0) | -2.2% (-12.8 to +9.6) | unclear |
| | 45,734 | +0.4% (-0.7 to +1.6) | +0.7% (-1.0 to +2.6) | -2.7% (-15.4 to +12.0) | unclear |
| | 42,924 | +0.2% (-1.4 to +1.7) | -0.3% (-2.2 to +1.6) | -5.9% (-12.8 to +1.5) | yes |
| p99 of a slice at 70%, ms | 34.2 | -3.0% (-5.6 to -0.3) | +0.1% (-2.3 to +2.5) | +5.6% (-1.8 to +13.4) | unclear |
| | 31.5 | +1.3% (-1.1 to +3.7) | +0.2% (-1.6 to +2.0) | **+22.4%** (+6.5 to +40.7) | **no** |
| | 28.4 | -1.1% (-2.5 to +0.3) | +0.9% (-0.1 to +1.9) | +6.5% (+0.4 to +12.9) | unclear |

| step at 70%, ms, in each run | p50 | p99 | limit of 50 | aim of 10 |
|---|---|---|---|---|
| `into` | 7.0, 8.6, 7.1 | 20, 27, 19 | met | **missed** |
| `follow` | 7.9, 9.3, 8.2 | 22, 30, 25 | met | **missed** |
| `next` | 3.2, 3.6, 3.2 | 16, 16, 15 | met | **missed** |

A session's first round starts 7 workers and takes 0.21 to 0.23 core-seconds, at the median. A checkout's first undebugged job starts as many, in 0.16 to 0.21.
**Sixty cold starts together cost far more:** with those inside the measured time, a late build of 0.5.0 [doubled production's p99](2006-the-two-promises-of-3-percent.md), and `into` had a p99 over 100 ms. That was not measured again.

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
