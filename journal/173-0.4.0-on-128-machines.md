# 0.4.0 on 128 machines

Subject: Scale

The build is e98e6f7, as it was before a last rebase. Later commits did not run here, and nor did sessions, outages or 800 machines.
There were 128 one-core machines, and four of four cores with four clients each. The releases took turns on the same machines, each on new nodes.
Runs measured 6 s after 16 s of warm-up, or 10 s at 500 a second. Two runs followed another on the same nodes, and had 14 s. CPU is all of a machine's busy time.

| short tasks/s a machine | release | job p50, ms | job p99, ms | CPU a task, µs | packets a task | children that changed machine |
|---|---|---|---|---|---|---|
| 1,000 | 0.4.0 | 42, 44, 48 | 186, 209, 205 | 663, 677, 688 | 0.8 | 67 to 69% |
| | 0.3.0 | 149, 113, 168 | 485, 364, 493 | 871, 833, 888 | 2.0 to 2.2 | 92 to 93% |
| 750 | 0.4.0 | 29 | 135 | 734 | 0.9 | 63% |
| | 0.3.0 | 38 | 154 | 840 | 1.9 | 94% |
| 500 | 0.4.0 | 23 | 99 | 919 | 1.2 | 61% |
| | 0.3.0 | 25 | 93 | 1,013 | 2.2 | 94% |

At 1,000 a second the median machine was 67 to 70% busy, against 86 to 92%. The gain grows with load, as batches form only on a busy node. At 500 there is none in latency.

**The goal was p99 under 100 ms at 1,000, and it is missed by a factor of two.** The [network's bursts](172-the-slowest-machine.md) are part of that, but the best single second had 128 ms.
The busiest machines, at 93 to 95%, were clients' gateways. Batching what a gateway relays, or giving it fewer tasks, is the next thing to try. With four clients on 32 machines, the seconds
between bursts had 81 to 120 ms at the same load.

The warm-up is long on purpose, and hides a cost that 0.3.0 did not have: [workers have to be forked](171-a-storm-of-forks.md) for each client. A node had 75 to 131, where 0.3.0 had 2.

## A table on every machine

`benchmarks/fleet.py table` puts a new 100 MB array, and times it until a task has added it up on one node, or on each.

| design | machines | one, s | all, s |
|---|---|---|---|
| each holder sends the whole value to one more | 32 | 3.2, 3.7, 6.0 | 15.5, 13.5 |
| the same | 128 | | the script had not ended after 35 s |
| pieces go down a tree | 128 | 2.6, 2.0, 3.0 | 6.7, 7.2, 8.4 |

So all machines take 2.5 to 3.6 times as long as one, within the target of five. One machine's 2 to 3 s is only about 40 MB/s, with the `put` and the sum in it. Where that time goes was not measured.
