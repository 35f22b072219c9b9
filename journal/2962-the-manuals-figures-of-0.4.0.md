# The manual's figures of 0.4.0 on 800 machines

Subject: Scale

The manual had these until [0.7.0 ran on real machines](2960-real-machines-with-cells.md).

On **800 real machines**, 0.4.0 ran 40,000 typical tasks a second beside 60 sessions with a job p99 of 72 to 84 ms, and 800,000 short tasks a second with 76 ms.
No answer or landing was wrong. **It collapsed when 24 clients each began to share a 100 MB table at full load.**

The build is b1cd771. [A later build](#a-later-build) did worse under harder faults. The journal has [this run](241-eight-hundred-machines-again.md) and
[earlier builds' figures](242-figures-of-earlier-builds.md), with the power cuts and the clusters on one host, which were not repeated.

## Targets

| target | result |
|---|---|
| 40,000 tasks/s and 60 sessions, job p99 under 100 ms | met: 72 to 84 ms |
| The same beside a batch and a checkout for each engineer | met: 95 ms |
| The same with the 100 MB tables too | **missed**: [a collapse](#the-collapse) |
| Step p99 at most 50 ms | met: 29 to 37 ms |
| The same at high load; onto cold machines; with checkouts | **missed**: 73 ms; 64 to 68 ms; 1.3 to 3.9 s |
| Job p99 within 3% with 60 sessions | met in three pairs: 0.4, -4.7 and 2.5%. A later build [missed it on one full host](3100-the-manuals-figures-of-earlier-builds.md#what-sessions-cost) |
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

That build sent a copy to every node that stalled, and hardly watched its memory beside many waiting tasks. [Both are mended](295-the-collapse-under-many-tables.md).
da515c39 still collapsed so on 32 real machines, as each job that waited for its table took processes. A node now starts few such jobs, and a table goes only to its client's [cell](3001-the-manuals-earlier-figures-of-scale.md#cells).
On one host, 12 nodes at 125 Mbit/s and 8 clients at 20 Mbit/s, each with a 40 MB table, finished every job, in one run. A client with no table still waited up to 15 s for a job.
With no limit on the links, 24 tables of 100 MB on four nodes [left no job late](1663-stalls-that-were-tried-again.md#tables), and a client with none waited 1.8 s at most.
**800 machines were not run again.** Have a large value read once on the nodes before sending them work at full rate.

## A later build

An [unreleased build](1300-work-that-is-set-aside.md) ran on real one-core machines, once for each row. This release has the fixes that came of it, and most of its other changes.

| run | result |
|---|---|
| [476 machines](1221-far-neighbours-in-a-full-cluster.md) at 600 short tasks/s each, with one of three zones cut off | It kept up, with a job p99 of 11 s |
| [As many](1221-far-neighbours-in-a-full-cluster.md#tables) at 40,000 tasks/s, with 24 tables | 27,200 to 37,200 tasks/s in two builds, with a job p99 of 40 to 51 s |
| [2,000 nodes](1222-two-thousand-joiners.md) that start at once, on 500 machines | All joined in 176 s, but the voters evicted 226 live ones |

The history checker [found broken rules](1308-recorded-runs-and-old-reports.md#the-reports) in five large runs with faults. Which rules broke was not recorded.
