# A worker keeps to one core

Subject: Workers and their processes

**Problem.** A worker took 27,000 instructions for an empty task, and about 16 µs in user space. The same pickling code
ran several times faster in a loop. The profile's hottest instructions were first loads: of a free block in `malloc`, of a
cached string's count. The kernel moved a thread to another core 0.3 times a task. To see what that cost, we pinned each
worker from outside, in two pairs of runs. An empty task fell from 49 and 45 µs to 38 and 37, and Kestrel's share in task code rose
from 56 and 58% to 60 and 61%.

**Options.**
- Pin workers for good. Libraries would size their pools for one core, subprocesses would inherit it, and two workers
  could share a core for ever.
- Switch between real threads in user space, by swapping their thread pointers. It would break `time.thread_time`,
  `pthread_kill`, `setuid` and restartable sequences. Not built.
- Tie a thread only until it has woken ([05](05-scheduling-and-wake-ups.md)). That is three system calls a hand-over, and
  the worker still moves whenever it has been idle. This is the old way, 71c8abf.
- **Stay tied while that is safe** (8f9f9eb). Chosen. The worker must be brisk, the function past its first calls, and the
  task for one core. Python's calls that show or pass on the tie undo it first. A thread of the worker's own ends every
  stay when a turn is long, and twice a second anyway. Nothing chooses the core: after a late wake the kernel places
  one thread, and the others follow it.

Two changes came with it. Under `SCHED_BATCH` a woken thread does not preempt its waker. And a free thread that is about to
resume another first starts a task whose function lately blocked at once, so that two hand-overs become one. It picks only
an offer that came before the reply, as the node would not otherwise know that a reply waits behind it.

## Measured

Each variant was a switch in one build, never committed. 3 nodes of 4 slots on 12 cores of a busy host, alternated.
The host was about twice as fast in these runs as an hour before, so compare within a table only.

| empty nested tasks | thousands a second | CPU µs a task | switches | migrations |
|---|---|---|---|---|
| the old way | 474, 421, 480 | 19.2, 19.9, 19.0 | 0.87 | 0.11 to 0.27 |
| all, but an idle worker lets go of its core | 515, 579, 476 | 17.7, 15.7, 19.3 | 0.65 | 0.32 |
| all but the joined hand-overs | 692, 645, 719 | 12.7, 13.6, 11.8 | 0.67 | 0.02 |
| all | 750, 668, 810 | 11.5, 12.7, 10.6 | 0.62 | 0.01 |

| | the old way | all |
|---|---|---|
| Kestrel, short, closed: share in task code | 56, 57, 56% | 64, 66, 65% |
| the same with 60 sessions | 56, 59, 55% | 61, 59, 61% |
| their `into` p99, ms | 20, 23, 21 | 22, 20, 23 |
| at 33,000 tasks a second: share; job p99, ms | 45, 47%; 8.2, 7.1 | 53, 52%; 7.0, 6.3 |
| nested with working leaves, thousands a second | 58, 66, 49 | 71, 62, 70 |
| one such job at a time, p50 ms | 1.44, 1.57, 1.51 | 1.24, 1.27, 1.64 |

A wake counts as late at 1.5 ms. With 0.2 ms, a node's ordinary turn drives a worker off its core: an empty task took 20.5,
22.3 and 18.0 µs, against 18.4, 21.2 and 16.5 with 2 ms. Those runs shared the host with a very heavy job. With no limit
at all, an earlier build left more cores idle (8.9 of 12 busy, against 9.5).

## Wrong guesses

- I took the system calls for the cost, and had an idle worker untie itself so that it could wake anywhere. That gained
  little. A busy worker is still idle very often, for microseconds, and each time it moved, and then drew its many threads after it.
- The first rule for threads that native code starts was "new, and on a core that we have used". That would also have
  freed a thread that a user had pinned. They inherit `SCHED_BATCH` too, which marks them far better.

## What it costs

Native code in a routine task can see one core, and a process that it starts keeps that core. There is no hook for either.
A short spin before an idle worker sleeps was not built: it counts as CPU, and tasks a second per core is the aim.
