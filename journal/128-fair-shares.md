# Fair shares

Subject: Scheduling, retries and cancelling

**Problem.** One deepest-first queue, with 64 tasks a slot pushed ahead, put every client 64 task lengths behind any batch: job p99 went from 5 ms to 3,300 beside 3,000 tasks of 50 ms.

**A fair queue is not enough.** With perfect turns, a job of three hops still waits for three 50 ms tasks to end. The goal was a few milliseconds, so a light client has to start above the slot count.

**What "light" means.**
- Fewer running tasks than its share. On one slot, two heavy clients would both always run. Rejected on paper.
- Behind in virtual time, as in start-time fair queueing. Two heavy clients are always up to a task apart, so the same happens. Rejected on paper.
- **Well under its share in a moving average of slots used** (68a6f48). Heavy clients hover round their share and take turns, and a light one never waits. The same average orders the queues, by user and then by client.

Among short tasks any client within its share may start above the count. Handing a slot over through the node every 2 ms would leave the core idle, and the kernel is as fair.

**The owner's queue had the same fault.** An owner keeps tasks back while a node has no room, and judged that by the node's whole queue. A load report now lists each long queue apart, and the owner keeps one queue for each client.

## Measured

One run each at 68a6f48, with the cluster on 4 cores of a virtual machine and the clients on 4 others. Production is 50 jobs of 5 tasks a second.

| beside | nodes × slots | job p99 alone, ms | beside it | the neighbour's tasks/s, and its most |
|---|---|---|---|---|
| 3,000 sleeps of 50 ms | 4 × 4 | 3.5 | 5.0 | 315 of 320 |
| the same, launched by tasks | 4 × 4 | 3.9 | 8.2 | 315 of 320 |
| 50 ms of CPU each | 2 × 2 | 5.0 | 9.2 | 77 of 80 |
| the same | 4 × 1 | 4.4 | 10.9 | 77 of 80 |
| the same, at low priority | 2 × 2 | 5.7 | 6.8 | 77 of 80 |
| 200,000 of 0.18 ms | 4 × 1 | 4.4 | 12.3 | 15,965 |
| the same | 2 × 2 | 8.5 | 14.1 | 17,296 |

The parts were not timed apart.

**Wrong guess.** I expected a batch that computes to need a shorter kernel time slice for nodes and light workers. The kernel's own preference for a process that has slept was enough.

**An idle node beside a queue.** Six 3 s children took 6 s in two runs of six, after 3,000 quick ones. I looked for a lost report. The fault was in the owner, which was itself the idle
node: it judged its own room by a figure from the quick tasks, and two busy nodes bounced the task to and fro.

**Not built.** What is pushed ahead to a node is still bounded by count, not time. Nobody else waits behind it now, and bounces even it out.
