# A doze only under load

Subject: Scale

**Problem.** On real machines at the day's load, 50 typical tasks a second each, a task with 1.6 ms of its own code took 4.6 to 5.0 ms of its machine. The node had 0.6 of that, and packets 1.3. Nothing batches at that rate, so every wake-up is cold.

A count of system calls showed one that did nothing. A node whose slots are busy *dozes*: it ignores its network for 0.5 ms, so that batches grow. A typical task outlasts that. So the node woke, took the core from its worker, and went back to sleep with nothing done.

## Options

| option | verdict |
|---|---|
| **Doze only while 200 tasks a second come for each slot, or the last two batches came within 1 ms** | Chosen. The first leaves the loads that [were tuned](270-a-home-core.md) as they were. The second covers a long task beside a stream of results |
| Doze while tasks are placed in batches | One job's large fan-out never is, and gains from the doze |
| Doze on a futex, which needs no `read` first | It saves one call a doze, and not the wake-up. Not built |

## Counts

`hopstep bench --nodes 4 --workers 1 --size typical --steps-per-ms 6000 --sessions 0 --rate 200`, on one host. Each is one second of the kernel's trace, with about 200 tasks.

| a node's thread, for each task | before | after |
|---|---|---|
| `ppoll` and its `read` | 3.20 | 0.91 |
| `epoll_wait` | 2.94 | 2.96 |
| context switches | 3.58 | 3.15 |
| writes to sockets | 1.48 | 1.51 |

I expected a whole switch a task. But many dozes were ended early by a worker's call, which wakes the node anyway. It was not timed, and not run on real machines.

## What stands in the way: packets

They were not cut. These are counts of all a cluster's TCP segments in a network namespace, for one second, with the voters' among them.

| short tasks a second, on four nodes | segments | with no data |
|---|---|---|
| 2,630 | 2,057 | 23% |
| 190 | 758 | 32% |

I had guessed that half were TCP's bare acknowledgements, which a socket option might hold back. They are too few for that.

A lone child on a quiet link takes five packets, by reading: the task, its result, TCP's acknowledgement of that after 40 ms, the channel's at the next tick, and TCP's of that. The last three are how a silent machine is noticed, so they stayed.
The first two go only if children stay at home or travel together. Both trade a job's latency for CPU on machines that are 20% busy, and the day's target is latency. Neither was built.
