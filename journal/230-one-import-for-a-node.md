# One import for a node

Subject: Workers and their processes

**Problem.** Beside a batch, 60 checkouts and a rate table, production's job p99 was 8 s, and 4 to 9% of the CPU was in task code. Each neighbour alone was harmless.

CPU by kind of process, second by second, showed the first of two causes. Once the engineers started, workers took 8 to 12 cores for eight seconds, and 135 of them imported
pandas for themselves. A [fork server](125-warm-starts.md) with pandas was on its way on every node, but until it was ready each new worker came from the plain one. Each such worker
slowed the server, which let in more. The run with 60 versions alone had missed this, as it starts them one at a time. [The second cause](231-short-tasks-beside-long-ones.md) showed only once this one was gone.

## Options

| option | verdict |
|---|---|
| Limit how many workers import at once | Each still pays a second, later. Not built. |
| Preload what the client has imported | Rejected before: a client imports much that its tasks do not. |
| End the first worker, and start its task again from the server | It saves the last duplicate, but runs a module's statements twice and costs an attempt. Not built. |
| **A worker waits for a server that is importing what it is likely to need** (e7b1ab1) | Chosen. |

A version is taken to need a library that it names, until one of its workers has started without it and not imported it. So a service that only mentions pandas waits at most once on a node.
The wait ends after 15 s, in case the import never does. It was 5 s at first, and then a busy node took over 3.

Workers that were forked before the server would each import the library when their turn came. Those under 15 s old are replaced instead. That was not timed apart.

## Figures

`hopstep bench` with all three neighbours, on 16 nodes. The first three rows are one run each of a development build, on a host with a load of 80 to 240, so only their shape counts.

| design | tasks/s offered | workers that imported pandas | job p50, p99, ms |
|---|---|---|---|
| before | 3,000 | 135 | 346, 3,953 |
| workers wait | 3,000 | 21 | 4,156, 6,756 |
| and short tasks start beside long ones (89744b8) | 4,000 | about 24 | 50, 454 |
| the same, optimised, on a quiet host | 10,000 | not counted | 14, 210 |

In the last run, p99 was 227 to 279 ms in the first four seconds and 21 to 28 after them. [Benchmarks](../docs/benchmarks.md) has the release's figures.

## What is left

Each node imports pandas twice, at about a second of CPU each. Sixteen nodes on 16 cores thus need 32 core-seconds just as the engineers start. The floor is half of that.
A first step onto such a node waits for the import.

An import cannot simply be niced: the server's forks would inherit that, and only privilege undoes it. It could call `sched_yield` before each module instead. On one core, beside a process that spins, the
import of pandas then left that process 66% of the core in place of 50%, and 74% with two calls. It took 3.0 and 4.5 s in place of 2.1. That trades first steps for production's p99, and was not tried in a cluster.

Debug workers were not niced either. A marked task that got a fiftieth of a busy core would meet timeouts that it does not meet undebugged, and its steps would crawl.
With a checkout each, [sessions cost no throughput that three pairs could show](3100-the-manuals-figures-of-earlier-builds.md#what-sessions-cost), as undebugged jobs fork workers too.
