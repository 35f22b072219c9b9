# Figures of earlier builds

Subject: Speed and its measurement

What the manual's page on scale said up to 0.3.0, kept as it was. [Entry 104](104-eight-hundred-machines.md) names builds A to C, and [173](173-0.4.0-on-128-machines.md) has an early 0.4.0.

## Targets, up to 0.3.0

| target | result | where |
|---|---|---|
| Every answer and landing right; no live machine evicted | met: 7.3 million jobs and 20,600 landings | 800 machines |
| Step p99 at most 50 ms | met: 34 to 38 ms for `into`, 31 to 38 for `follow` | 800 machines |
| Job p99 within 3% with 60 sessions | 2% on average, but two of three pairs were just over 3% | 800 machines |
| Job p99 within 3% of the debugger-free build | **not resolved**: the pairs differ by -24% to +5%. Medians are within 1 ms, and CPU a task within 1% | 800 machines |
| The same step p99 at 70% load | **missed** on 800: 66 ms for `into`, 56 for `follow`. Met [on 120](#030-on-120-machines) | both |
| 1,000 short tasks/s a machine with job p99 under 100 ms | **missed**: 500 at 71 ms, 750 at 113 ms, 1,000 at 1.4 s | 800 machines |
| A task paused for ten minutes runs once | met on 120 machines. On 800 it held for 380 s, and the one longer try [failed](#pauses-and-power-cuts) | both |
| Errors within 5 s, and the history checker passes, through four outages | met in [the last of three runs](#outages), once clocks are corrected | 800 machines |
| Jobs that do not touch a lost machine do not slow down | met on 120 machines. **Missed** on 800 for a kill: p99 doubled for 9 s | both |
| 800 nodes serve within a minute, in 24 GiB | met: 13 to 21 s (0.1.0), and 20.5 GiB with a worker on each (0.2.0) | one host |
| CPU for each task, above rest, within 1.5 times that at 8 nodes | met up to 800 nodes: 1.05 to 1.3 times (0.2.0) | one host |

## Real machines

800 one-core AMD EPYC virtual machines with 4 GiB, and 24 of four cores for [the benchmark](../docs/benchmarks.md)'s shards. Their speeds differ by a
factor of two. Round trips take 2 ms or more, through tunnels that use the same core and take about half of its busy time. Tasks are fixed at
`--steps-per-ms 6030`. All 800 nodes joined within 13 s.

The figures come from three builds on the way to 0.3.0, A to C, which [the journal](104-eight-hundred-machines.md) names
with all their runs. Each row is from the latest that ran it. Runs last 20 s, or 8 s for short tasks and the closed loop, and
times are in ms. The first two rows were alternated, and so were the next two, for 10 s each, with a cluster of each build on the same machines.
Two clusters load the voters twice over, which raises those p99s.

| load | build | job p50 | job p99 | `into` p50; p99 | `follow` p50; p99 | machines busy |
|---|---|---|---|---|---|---|
| 40,000 typical tasks/s, 60 sessions | B | 31 | 67.2, 64.2, 66.6 | 18; 36, 34, 38 | 18; 36, 31, 38 | 24% |
| the same jobs `--undebugged` | B | 32 | 67.4, 62.2, 64.6 | | | 23% |
| no engineers | A | 30 | 81, 89, 107 | | | 25% |
| no engineers, debugger-free build | A | 30 | 106, 85, 103 | | | 25% |
| 96,500 tasks/s (68% of that build's saturation), 60 sessions | B | 49 | 126 | 21; 66 | 23; 56 | 56% |
| closed loop: 202,600 tasks/s | C | 124 | 311 | | | 87% |
| 400,000 short tasks/s | C | 24 | 71 | | | 49% |
| 600,000 | C | 33 | 113 | | | 61% |
| 800,000 | C | 390 | 1,397 | | | 97% |
| 1,200,000, of which 1,176,000 were done in time | A | 913 | 4,511 | | | 100% |

A node has about 80 links, and 100 at saturation. Every `into` changed machine, and half of the `follow`s did. A session's tasks keep to nodes
that were made ready for it, so only one step in ten went to a machine that was new to the session; those had a p99 of 35 to 48 ms.
Reaching a round's first breakpoint took 28 ms, and 108 to 116 at p99.

### 0.3.0 on 120 machines

The 800 ran before voters were [dedicated](../docs/cluster.md#voters-in-a-large-cluster). 0.3.0 (545a640) played the whole timetable once on 120 such machines, and passed every check of answers,
landings, evictions and the history. Sixty sessions are seven times as dense there.

| load | job p50 | job p99 | `into` p50; p99 | `follow` p50; p99 | busy: the median machine; voter |
|---|---|---|---|---|---|
| 6,100 typical tasks/s, 60 sessions | 28 | 68.7, 59.9, 66.0 | 10; 23, 21, 22 | 11; 23, 26, 32 | 22%; 19% |
| the same jobs `--undebugged` | 27 | 62.9, 59.6, 60.5 | | | 20%; 18% |
| no engineers | 28 | 60.7, 64.5, 71.0 | | | 22%; 25% |
| no engineers, debugger-free build | 28 | 60.8, 63.1, 62.1 | | | 21%; 26% |
| 26,900 tasks/s (74% of saturation), 60 sessions | 46 | 140 | 12; 36 | 13; 39 | 63%; 17% |
| closed loop: 36,500 tasks/s | 104 | 269 | | | 91%; 18% |
| short tasks: 500, 750 and 1,000 a second for each machine | 18, 26, 43 | 67, 136, 182 | | | 44 to 70%; 15 to 21% |

So steps meet their 50 ms at high load too. Sessions raised job p99 by 9, 1 and 9%, and the debugger's build by 0, 2 and 14%: neither is shown to be within 3%.
With 800 nodes packed on 60 machines, a voter that had a machine to itself was 20% busy, where the 800 machines' were 50 to 70%. That run had only 3,200 tasks a second.

## Outages

![Job p99 through four outages](outages.png)

A paused task's machine is killed, a step's target is frozen, the leader is killed, and then 40 machines are killed or frozen at once. Each is back
after 8 s. This is build C, at 40,000 tasks a second with 60 sessions. The [history checker](../tests/promises/README.md#the-fault-run) runs beside them, with 12 more engineers who
catch, attach and pin their work to the voters.

| | |
|---|---|
| the session hears of the paused task's loss | 0.35 s |
| the step into the frozen machine fails | 2.9 s |
| p99 of jobs with a retry | 3.3 s |
| p99 of the others; their worst second | 113 ms; 922 ms |
| commands that failed, each with a loss's explicit error | 2 of 4,520 |
| landings in retried jobs, which cannot be checked | 4 of 3,982 |

The checker recorded 185 pauses. It found tasks that seemed to move just before their resume, on machines whose clocks were up to 0.21 s
behind, and no broken rule once those offsets were taken out. With builds A and B it found real faults: busy voters were reported as lost to
sessions, and with A two races were lost on them.

**One machine lost at 97,000 tasks a second**, with build A and no sessions. The p99 of jobs with no retry was about 100 ms before. It was 150 to 240 ms
for the 9 s after a kill, and 140 ms for one second after a freeze. With 0.3.0 on 120 machines it was 130 to 182 ms before, and 109 to 184 after either fault. So neither moved it, and nor did a kill among 300 nodes on one host. The cause is unknown.

## Pauses and power cuts

| trial | where | result |
|---|---|---|
| A task paused for 600 s, with 2 s timeouts on it, its callers and every `get`, through the runs and outages | 120 machines | ran once, and ended right |
| The same for 380 s and for 195 s | 800 machines, builds B and C | ran once, and ended right |
| The same for 600 s | 800 machines, build A | **a second copy** stopped after 535 s, just after the 40 machines were lost. Kestrel then put each parent's node in its calls, so a parent that was retried elsewhere could not adopt. That is the likely cause, and is mended |
| Every machine loses power while 32 threads save jobs | 62 machines, whose hosts dropped their unsynced writes | all 4,527 acknowledged jobs ended, and all 4,512 acknowledged results were unchanged |
| The leader and another voter are destroyed with their disks, while 32 threads save jobs | 50 machines (0.1.0) | all 7,199 jobs ended and all 7,180 results were unchanged. Saving stopped for about 3 s, and both voters were replaced |
| `benchmarks/power_cut.py`: six cuts, and two losses of two disks | 7 nodes, one host | none of 18,404 jobs lost or changed |

## One host

A 32-core AMD EPYC virtual machine, with release 0.2.0. The table's runs had 12 of its cores to themselves, while other work used the rest.
`hopstep demo --nodes 800` steps into n412 and follows to n97, which took 0.1.0 40 s from start to end.

![Cost against cluster size](scaling.png)

`python benchmarks/scaling.py --nodes N --rates 10 --warmup 4 --seconds 10` (5 at 800 nodes) gives each node 10 empty tasks a second. So few
leave nothing to batch: compare the sizes, and see [benchmarks](../docs/benchmarks.md) for the cost under load. CPU covers nodes and
workers. Repeats are in brackets. The last column is of 0.1.0, on 20 crowded cores, where 8 nodes took 457 µs above rest and 256 took 820.

| nodes | 8 | 64 | 256 | 800 | 1,000 |
|---|---|---|---|---|---|
| CPU for each task, µs | 981 (1,324) | 820 | 803 (823) | 881 | 776 |
| the same, less the CPU at rest | 471 (539) | 573 | 596 (568) | 595 | 558 |
| messages; KB sent, for each task | 2.9; 4.5 | 3.3; 4.9 | 3.3; 5.1 | 3.2; 5.1 | 3.3; 5.2 |
| links on a node: median; most | 8; 9 | 18; 65 | 45; 79 | 75; 160 | 80; 107 |
| MiB a node: at rest; with a worker | 13; 23 | 13; 24 | 15; 25 | 17; 26 | 20; 31 |
| median node at rest, % of a core | 0.5 (0.8) | 0.1 | 0.1 (0.2) | 0.2 | 0.2 |
| the leader's control thread, % of a core: at rest; under load | 0.9; 1.1 | 2.6; 2.2 | 4.1; 3.9 | 10.1; 9.3 | 8.9; 7.6 |

At rest a node sends each voter two heartbeats a second (0.6, at 800 nodes), on connections not counted above, and at most 32 bytes a second
otherwise. Above 64 nodes it keeps about 2.5√n links warm, which join any two nodes in two hops. First packets and a session's
light traffic take those, so a gateway does not link to every node.

## Ten thousand nodes

`cargo run --release -p hopstep-sim -- fleet N` runs the real runtimes and 60 sessions over a modelled network. From 100 to 10,000
nodes a task takes 3.1 messages, and no node has more than 49 peers. The control group gives way first. Five real voters with
stand-in nodes, on 12 cores (`CROWD=N cargo test --release -p hopstep-control --lib -- --ignored --nocapture`):

| nodes | 1,000 | 5,000 | 8,000 | the limit, by extrapolation |
|---|---|---|---|---|
| all join at once | 1.3 s | 20 s | 42 s | a minute, near 9,000 to 10,000 |
| all know that 5% are silent | 3.3 s | 3.8 s | 4.6 s | 5 s, near 10,000 |
| the leader at rest, % of a core | 9 | 31 | 42 | one core, near 20,000 |

Neither run includes the links between nodes, or saved jobs.
