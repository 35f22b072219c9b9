# Short tasks beside long ones

Subject: Scheduling, retries and cancelling

## A busy client waited for a batch

**Problem.** With [the imports mended](230-one-import-for-a-node.md), production was still 6 s behind, on 7 busy cores of 16. The batch of 50 ms sleeps held 89% of the slots, where its share was half.

[A client starts above the slot count](128-fair-shares.md) only while it is well under its share. Kestrel is a chain of short hops, so its queue on a node keeps running dry. Each time the batch took the slot, and
a client that was no longer light waited 50 ms for its next hop. Turns were fair only between clients that both keep a queue.

| option | verdict |
|---|---|
| Keep the slot empty for a moment after a short task | A slot idles, and the right moment depends on the network. Not built. |
| Raise what counts as light | Two batches of long tasks would then both run in every slot. Not built. |
| **A client whose tasks average under 5 ms starts beside long ones, within its share** (89744b8) | Chosen. |

The same was already allowed among short tasks. The kernel halves the core, which is the fair share, and a batch that sleeps loses nothing: it kept 308 of its 320 tasks a second.
The mean is a lane's use of slots over its starts, both as moving averages, so a task that once loses its core changes nothing.

## Queues that were not listed

An owner keeps tasks back when a node reports 64 for each slot, and leaves out other clients' long queues. But two kinds of waiting were in nobody's queue, and so counted against everyone:
tasks that are offered ahead to a worker, up to 64 each, and tasks that are deferred for want of a process. One task's 190,000 empty children kept another client's tasks at their owner for the whole job, 2.7 to 3.9 s.

They are now listed under their client (7a8c6c5), but only once the node is half full. Otherwise two ordinary clients would each overlook the other's offers when they choose a node.
Beside 9,000 jobs that wait on one ref, job p99 went from 101 ms to 5.5, in one run each, with other changes between the two builds.

**Wrong guess.** That 101 ms had been put down to a short stall, such as a burst of forks.
