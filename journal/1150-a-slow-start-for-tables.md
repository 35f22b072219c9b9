# A slow start for jobs whose table is on its way

Subject: Scale

**Problem.** [800 machines collapsed](241-eight-hundred-machines-again.md) when 24 clients each began to share 100 MB. After [271](271-values-that-arrive-together.md) and [295](295-the-collapse-under-many-tables.md),
a client with no table [still waited 22 to 37 s](1002-millions-of-refs-and-a-nodes-own-memory.md) on one host. Earlier rehearsals had scaled the tables down with the machines. With all 24, 32 machines collapse too.

## Cause

I expected a queue that the bystander shared with the tables' pieces. The profile showed full cores instead: on one host, 165 s of CPU in about 50 s on four cores, of which 39% went to Python processes that finished almost nothing.

A task that waits for a value is no load, so its node looks idle and new jobs keep coming. Each has parents that wait, in a process each. One real machine gained 40 workers every 5 s, up to 400, and its free memory fell to 0.5 GB.
The forks took the core from the transfer, which made more jobs wait. In a large cluster the busy node then sheds work to far neighbours, which fetch the table too.

## Options

| option | verdict |
|---|---|
| Count tasks that wait for a value as load | Work would go to nodes that lack the table, which is the spreading that must stop. Not built. |
| A node starts no job while a value arrives | The parents are on other nodes than the readers. Deferred jobs also count as a queue, and spread. Not built. |
| The client sends no such job while any node fetches | One new node would stop a running service for seconds. Not built. |
| **The client keeps a window of such jobs** | Chosen. It is the source, so it knows who still fetches, and no message is new. |

The window is what was under way 0.1 s after the first node asked, and at least four. Opening it all at once would send the backlog to far nodes. So it doubles each half second, only while nothing is being fetched and the queue has not shrunk by a twentieth.
Retries, marked tasks, pinned tasks and those that another waits for pass it. So does a task that has the value itself as an argument, as it waits with no process.

## Measured

One run each, but for two of the old build on the host. Before is a release build of da515c39. After is an optimised build without LTO, with six commits on other subjects.

| 32 one-core machines, 24 tables, 1,600 tasks/s offered. From 50 to 70 s after the start | before | after |
|---|---|---|
| tasks/s | 73 | 3,682, catching up |
| job p50; slowest, s | 38; 71 | 2.2; 26 |
| workers on the median node; the most | 438; 633 | 210; 244 |
| backups | 1.1% | 0.02% |
| time for one machine to receive from 0.5 to 1.5 GB | 35 s | 15 s |

There every machine needs all 2.4 GB, which takes its core a minute. The last job ended 78 s after the start.

| 4 nodes and 25 clients on four cores of a busy host | before, beside a build | before, profiled | after |
|---|---|---|---|
| jobs with no result 20 s after the load, of 2,304 | 1,284 | 1,222 | 0 |
| the longest wait of the client with no table, s | 7.5 | 2.2 | 2.4 |
| p99 of the last third of the jobs, s | 25 | 26 | 24 |

A later pair of release builds, on a quieter host, both finished every job. The p99 was 15 s before and 8 s after, where the aim is 1, and the wait 1.4 and 1.2 s. So the host's load explains much of the first row.

**So the bystander's wait is not shown to be shorter.** It shares four saturated cores with 11 to 15 GB of transfers. I did not see the earlier 22 to 37 s with an optimised build.

## What it costs, and what is left

**A burst that is launched during a transfer starts later.** These are release builds, run alternately on four nodes of 16 slots, beside a build on the same four cores. The calls read the table and sleep.

| calls | before, s | after, s |
|---|---|---|
| 60 of 3 s, launched 0.15 s into the transfer | 4.5, 4.4 | 7.5, 8.1 |
| 1,000 of 0.1 s, the same | 8.2, 6.4 | 8.7, 8.2 |
| 1,000 of 0.1 s, launched at once | 17.8, 8.5 | 8.9, 13.9 |

The last row shows how noisy that was. By reckoning, long calls would reach a thousand new nodes in eight doublings, each after a transfer.

The top of the profile is now the kernel clearing pages, at 15% of a machine. A value is put together on the heap and then copied to its memory file, so each page is faulted in twice. Receiving into the file would halve that, and is not built.

**Tests.** `crates/sim/src/scenes/slow_start.rs`.
