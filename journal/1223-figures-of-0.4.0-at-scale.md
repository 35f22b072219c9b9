# Figures of 0.4.0 at scale

Subject: Scale

What the manual's page on scale said before [476 machines](1220-five-hundred-machines.md), kept as it was. The build on 800 machines is b1cd771.

## Targets

| target | result |
|---|---|
| 40,000 tasks/s and 60 sessions, job p99 under 100 ms | met: 72 to 84 ms |
| The same beside a batch and a checkout for each engineer | met: 95 ms |
| The same with the 100 MB tables too | **missed**: [a collapse](#the-collapse) |
| Step p99 at most 50 ms | met: 29 to 37 ms |
| The same at high load; onto cold machines; with checkouts | **missed**: 73 ms; 64 to 68 ms; 1.3 to 3.9 s |
| Job p99 within 3% with 60 sessions | met in three pairs: 0.4, -4.7 and 2.5%. [One full host](3100-the-manuals-figures-of-earlier-builds.md#what-sessions-cost) did worse |
| 1,000 short tasks/s a machine, job p99 under 100 ms | met: 76 ms. The aim of 2,000 is **missed** |
| A task paused for ten minutes through all outages runs once | met: 630 s, under 2 s timeouts |
| No job over 1 s through a kill and a freeze at high load | met: 907 ms |
| Job p99.9 under 500 ms through the loss of 5% of the machines | **missed**: 523 ms |
| Backups under 1% of tasks | met: 0.05% at most, and none without a fault. 13% in the collapse |
| A drain at high load reruns nothing, with job p99 under 100 ms | no task reran. p99 is **missed**: 178 ms, as without a drain |
| A 100 MB table on every machine within five times one machine's time | met: 5.1 to 7.5 s, against 1.9 to 2.2 |

## Method

800 one-core virtual machines with 4 GiB, and 24 of four cores that run 96 clients of [the benchmark](../docs/benchmarks.md). Their speeds differ by a
factor of two. Round trips take 2 ms or more, through tunnels that use the same core. Tasks are fixed at `--steps-per-ms 6030`.

Each row has new clients, and was measured for 20 s after a warm-up of 6 to 12 s. Short tasks and the closed loop had 8 s, and rows with faults up to 76.
High load is 77% of saturation. Times are in ms.

## Typical tasks

| tasks/s | beside them | job p50; p99 | `into` p50; p99 | `follow` p50; p99 | machines busy |
|---|---|---|---|---|---|
| 40,000 | 60 sessions | 26; 75, 72, 84 | 13; 30, 37, 29 | 13; 32, 33, 31 | 20% |
| 40,000 | the same jobs `--undebugged` | 26; 75, 75, 82 | | | 20% |
| 40,000 | sessions with `--cold-steps` | 26; 78 | 28; 64 | 26; 68 | 21% |
| 40,000 | sessions with checkouts, and a batch | 28; 95 | 13; 1,505 | 13; 1,329 | 26% |
| 40,000 | sessions with checkouts and `--cold-steps` | 29; 105 | 959; 3,890 | 47; 3,030 | 28% |
| 192,000 | 60 sessions | 55; 184 | 18; 73 | 20; 73 | 70% |
| 192,000 | sessions with `--cold-steps` | 59; 209 | 43; 148 | 41; 121 | 73% |
| 250,500 | nothing: a closed loop | 99; 317 | | | 89% |

A checkout imports pandas, so the first such step onto a machine takes seconds. The first row is 408 to 413 checked tasks a second per core.

## Short tasks

| tasks/s a machine | job p50; p99 | CPU a task, µs | machines busy | children that changed machine | workers on a node |
|---|---|---|---|---|---|
| 500 | 17; 49 | 764 | 38% | 67% | 48 |
| 750 | 18; 55 | 670 | 50% | 67% | 96 |
| 1,000 | 22; 76 | 623 | 62% | 68% | 130 |
| 1,250 | 132; 3,541 | 662 | 87% | 77% | 181 |

CPU is all of a machine's busy time. At 1,250 the cluster was still working off the backlog of its cold start.

The releases were alternated on 128 such machines, with 16 clients, at 1,000 a second each:

| release | job p50 | job p99 | CPU a task, µs | children that changed machine |
|---|---|---|---|---|
| 0.4.0 | 20, 17, 20 | 94, 78, 87 | 590, 551, 573 | 68% |
| 0.3.0 | 48, 44, 39 | 202, 204, 179 | 722, 715, 705 | 93% |

On another 128 machines a slightly earlier commit had a p99 of 140.

## Outages

Each machine is back after 8 s.

| fault | tasks/s | job p99; p99.9; slowest | backups, of all tasks |
|---|---|---|---|
| One machine killed, and another frozen | 193,000 | 239; 458; 907 | 0.001% |
| 40 machines killed or frozen at once | 40,000 | 135; 523; 1,212 | 0.05% |
| A paused task's machine, a step's target, the leader, and then 40 machines, beside 60 sessions | 40,000 | 90; 452; 1,043 | 0.015% |
| Five machines drained and restarted in turn, in about 3 s each | 192,000 | 178; 241; 604 | 0 |

In the third row the session heard of its paused task's loss after 0.3 s, and the step into the frozen machine failed after 2.6 s. Four of 4,518 commands
failed, each with a loss's explicit error. The [history checker](../tests/promises/README.md#the-fault-run) ran beside it with 12 more engineers, and found no broken rule.

## The collapse

With `--beside batch --beside checkouts --beside table`, 24 clients each put a 100 MB table and at once offered their share of 40,000 tasks a second.
A minute later the cluster did a tenth of that. 85,595 jobs failed or had no result within a minute, and eight nodes ran out of memory. It had not recovered
90 s after the load ended, and was started afresh for the remaining rows. Four such clients on 128 machines recovered, with a job p99 of 382 ms.

That build [sent a copy to every node that stalled](295-the-collapse-under-many-tables.md), hardly watched its memory beside many waiting tasks, and
[started ever more jobs that could only wait](1150-a-slow-start-for-tables.md). All three are mended, and [32 machines](#on-32-machines) now catch up beside 24 tables.
**800 machines were not run again.** Have a large value read once on the nodes before sending them work at full rate.

## On 32 machines

These are one-core machines as above, with three more for the load, and six sessions. Round trips between the three zones take 4 ms. The build is aeca134d with
[a slow start for tables](1150-a-slow-start-for-tables.md). The first row is a release build that also has [a fix for pins](1152-pins-in-a-zone-that-is-cut-off.md), and the others are optimised without LTO.
Each row is one run. No job failed, no answer or landing was wrong, and no unharmed node was evicted.

| run | tasks/s offered | job p50; p99; slowest, ms | history checker |
|---|---|---|---|
| The leader's zone is cut off for 45 s of 100 | 19,200 short | 25; 168; 1,313 | **failed**: two stops took 5.0 and 8.6 s, where it allows 5 |
| 70 nodes, two on each machine, through the outages | 1,750 typical | 32; 142; 569 | no rule broken |
| 24 tables, a batch and checkouts, from 50 to 70 s after the start | 1,600 typical | 2,245; 23,069; 26,010 | not run |

- **The zone.** The slowest `submit` took 1.4 s. The target of a p99 under 250 ms in each second, from 10 s into the cut, is **missed** in four seconds of 75, at up to 587 ms.
  Both late stops waited for one machine that was slow throughout, [for a reason that is not known](1151-rehearsing-for-a-thousand-machines.md#the-late-stops).
- **CPU.** In that run nodes and workers spent 533 µs on a short task, and whole machines about 890. The aim of 400 is **missed**. The journal has [a profile](1151-rehearsing-for-a-thousand-machines.md#the-profile).
- **The tables.** At this size every machine needs all 2.4 GB, which takes it a minute. The backlog was gone 78 s after the start, and 8 s after the load ended. Latency after that was not measured.

## A lost zone

This is from one busy host, with a development build on four cores. Each of three zones is a network namespace with no added delay. The zone that has the leader and the client's gateway
is cut off for 15 or 20 s, under 40 to 80 jobs a second. A quarter of the jobs are saved. No job failed or was wrong.

| nodes | slowest `submit` | slowest plain job | slowest job that was due 5 s or more into the cut | from the cut's end until the votes are spread again |
|---|---|---|---|---|
| 18, twice | 2.8 s, 3.0 s | 1.2 s, 1.3 s | 156 ms, 21 ms | 0.5 s, 0.6 s |
| 75 | 3.0 s | 1.6 s | 17 ms | 2.1 s |

The zone's nodes restart as it comes back, and a job that met them then took up to 0.8 s. `python benchmarks/zone_cut.py --nodes 75 --jobs-per-s 40 --cut-s 20` repeats the last row.

## The voters

These are from one busy host, with a development build on four cores: five real voters, and stand-ins that join and send heartbeats. No live node was evicted.

| nodes | all join in | share of a core at rest | as 5% fall silent | the longest wait of a heartbeat |
|---|---|---|---|---|
| 2,000, the worse of two runs | 23 s | 14% | 23% | 0.4 s |
| 5,000, one run, in which the leader changed | 95 s | 28% | 27% | 2.9 s |

`CROWD=2000 cargo test -p hopstep-control --lib -- --ignored --nocapture` repeats it. While all joined, the leader was 55 to 59% busy.

Between real one-core machines a heartbeat cost five times as much. By that figure, heartbeats alone take 36% of a core at 2,000 nodes and 90% at 5,000. **Neither size has run on real machines.**
At 2,000, give every node that may become a voter two cores. [5,000 would need](1042-voters-at-two-thousand-nodes.md#on-paper) more threads for heartbeats, and joiners that fetch the list of members from each other.
