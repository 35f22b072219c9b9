# Where a small task's time goes

Subject: Scheduling, retries and cancelling

## The baseline

The first whole version is **2f2ddee**. All figures here are from one host, a 32-core AMD EPYC virtual machine, with
the cluster and its clients on 16 cores: 4 nodes of 4 slots, Python 3.11.

| at 2f2ddee | three runs |
|---|---|
| nested tasks that do nothing, tasks/s | 198,815; 206,227; 232,226 |
| the same on tuned Ray | 3,699; 3,352; 3,825 |
| nested, with leaves of 2,700 steps | 37,037; 32,487; 42,613 |
| one such job at a time, p50 and p99 ms | 2.2 and 2.8; 2.6 and 3.4; 2.2 and 2.8 |
| Kestrel, short tasks, closed loop of 64 jobs, 60 sessions, tasks/s per core | 3,736; 2,829; 3,342 |

At 70% of saturation, one run of Kestrel with short tasks counted: 1,762 tasks/s per core, job p99 75 ms, `into` p99 30 ms.
With 16 nodes and 60 sessions, 87687fe gave 46,341 right answers and 1,009 right landings, and nothing wrong.

## Offers, seats and bounces

A worker that waits for the node between tasks loses a wake-up each way, which is more than an empty task costs. So the
node *offers* tasks ahead, about two milliseconds' worth. A short task must not wait behind a long one, so an offer can
be taken back until the worker wins its *seat*, a word of shared memory. The seats also say exactly which tasks had
started when a worker died, so the others lose no retry.

Three things went wrong with that.

- A seat first held the attempt's ticket. An attempt that was taken back, given a step token and offered again matched
  its own stale offer, and ran without stopping. I had seen that two offers could match, and judged them
  interchangeable. Each offer now has a value of its own.
- An offer copies its inputs. With 1 MB inputs, reading offers made the worker look stuck, so they were taken back and
  copied again for ever, and a node grew to 7.7 GB. Large inputs now wait for an idle worker.
- In a session's lane, the next offer started the moment that a task paused, and could keep Python's lock. Nothing is
  offered ahead there now, which made marked empty tasks twice as slow (15 to 32 µs).

Between nodes, work is pushed to the better of two neighbours, and a task that has queued for 2 ms is bounced to an idle
one. Pure stealing was not built: at 70% load on one-core machines, every node would be asking for work hundreds of
times a second, at 50 µs a message. That is an estimate; [09](09-pushing-or-stealing.md) has the later measurement.

## The profile

At the baseline an empty nested task cost about 75 µs of CPU on that machine, with 1.4 context switches and 0.4 migrations.

| where | share of busy time |
|---|---|
| CPython and pickle, in workers | 22% |
| the kernel under workers, mostly waking threads | 17% |
| hopstep and the allocator, in workers | 20% |
| nodes, of which a third is the kernel | 23% |
| clients | 16% |

## What was tried

Commit **4a2ba7d** has each idea behind a switch, and **0eeecf1** adds mimalloc and whole-program optimisation. Each
row is six runs, three on each commit. The host took CPU away from the machine during these runs, so tasks a second
varied twofold. The share of CPU in task code, on Kestrel with short tasks, was steady.

| variant | share in task code | kept |
|---|---|---|
| none | 46 to 48% | |
| wake the next thread on the waker's core | 50 to 55% | yes |
| that, and `SCHED_BATCH` | 50 to 54% | no: no gain, and subprocesses would inherit it |
| those, and a saturated node sleeps through the network for 200 µs | 49 to 55% | |
| the same for 600 µs | 48 to 56%, five of six at 53% or more | yes, at 500 µs |
| those, with later nudges and twice the offers | 53 to 57% | yes |
| those, and siblings sent to one node in runs of four | 53 to 56% | no |
| all but the same-core wake and the runs | 48 to 51% | |
| 0eeecf1 against 4a2ba7d | no difference | no |

A short scheduler slice for nodes, and niced workers, were each tried twice from outside for the sake of step latency.
`into` p99 was 33 and 36 ms with neither, 35 and 35 with the slice, and 43 and 47 niced.

Together with the client's own turns ([65](65-waiting-in-a-client.md)), 84c4e52 runs 239,621 empty tasks a second
(233,790 to 248,483), 16% more than the baseline. Kestrel's share in task code rose from 44% to 49%, but its tasks a
second per core did not move (3,277 against 3,342): the same task code took longer, for a reason that was not found.

## Wrong guesses

- I expected `malloc`, at 13% of samples, to be a quick win. mimalloc showed none, twice.
- I expected larger batches between nodes to matter most. A busy node already takes 20 tasks a turn; it was the
  hand-over between a worker's own threads.

## What is left

The target of 100 times Ray needs about 43 µs of wall time a task on each core, and it takes 67. A quarter of the cores
are idle at saturation, and six slots a node instead of four recover some of that (276,556 tasks a second), so workers
still wait for their node. Greenlets would take a third off a worker's time, and break `threading.local`
([67](67-threads-or-greenlets.md)). The node's profile is flat: no function of ours has more than 4% of it.

The target was met later, [mostly in the workers](87-where-the-time-goes.md).
