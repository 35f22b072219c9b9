# A home core, and winning back the cost of a process

Subject: Workers and their processes

**Problem.** With [a process for each task](120-a-process-for-each-task.md) the Kestrel number was 0.78 to 0.84 of 0.3.0's, and empty tasks a third.

All runs are on quiet 32-core AMD EPYC virtual machines, two clusters at a time on 16 cores each, and **one run of each variant**. Repeats differ by about 2%
without sessions and 5% with them, so small gaps mean nothing. The variants are switches in 016e0f7. Figures are checked tasks a second per core.

## Where the time went

With 60 sessions a task took 433 µs of CPU against 362, of which about 200 were its own code in both.

| share of all CPU | what |
|---|---|
| 9.4% | waking and switching processes. In a virtual machine an interrupt between cores is most of that |
| 5.6% | TCP on the loopback |
| 2.9% | moving the node and its parents to the leaves' core, which was the last attempt at a cure |
| 3.1% | copies |
| 15.6% | hopstep's own code, with no function over 0.7% |

Forks were under 1%. I had expected them to lead. The floor, with no overhead at all, is about 5,000 a second per core on these machines.

## What each change gains

Sixteen one-slot nodes in a closed loop, with no sessions.

| variant | per core | tasks/s | job p99, ms |
|---|---|---|---|
| 0.3.0 | 2,791; 2,731 | 39,623; 37,906 | 81; 84 |
| following the leaves' core (a285c48) | 2,350; 2,316 | 31,510; 29,817 | 120; 127 |
| that, with workers under `SCHED_BATCH` | 2,459 | 33,531 | 111 |
| and the node too | 2,566 | 34,966 | 101 |
| the same with no following | 2,470 | 31,888 | 117 |
| **a home core**, with the node pinned there too | 2,502 | 35,863 | 101 |
| and workers under `SCHED_BATCH` (H) | 2,494 | 35,947 | 104 |
| H, with the node not pinned | 2,491 | 35,206 | 107 |
| H, and **the node under `SCHED_BATCH`** | 2,646 | 37,484 | 93 |
| H, and workers stay pinned while they run | 2,562 | 37,523 | 99 |
| H, and a doze of 1.5 ms in place of 0.5 | 2,650 | 36,710 | 96 |
| H, and 16 jobs under way for each slot in place of 4 | 2,531 | 38,802 | 85 |
| H, and [batches](170-batches-that-form.md) with their hold of 2 ms | 2,644 | 34,469 | 102 |
| H, and **the batches' placement with no hold** | 2,797 | 43,439 | 90 |

So a home core gives 6%, the node's policy 6%, and placement 12%. The workers' policy and pinning the node seemed to give nothing, which was a wrong reading (below). Huge pages for `malloc` gave 3%,
and higher thresholds for trimming 2%, both within the noise.

**Part of placement's gain is that more children stay at home:** 61% changed node, against 94%. At 20,000 tasks a second in an open loop it fell to 41%, which breaks the
benchmark's rule and is not what `SPREAD` asks for. So at most two in five of the tasks that are to be spread now stay.

| beside that placement | closed loop, 60 sessions | `into` p99 there, ms | 20,000 tasks/s | job p99 there, ms | 4 nodes of 4 slots |
|---|---|---|---|---|---|
| 0.3.0 | 2,572 | 56 | 2,588 | 25 | 3,507 |
| following | 2,408 | 61 | 2,387 | 20 | 3,032 |
| neither following nor a home | | | | | 3,129 |
| a home core | 2,405 | 75 | 2,606 | 18 | 3,160 |
| and the longer doze | 2,565 | 71 | 2,688 | 22 | |
| and the node's policy, in place of the doze | 2,673 | 44 | 2,767 | 18 | |

The last figures for 20,000 a second have the workers' policy too.

## A second pass

Those three, as committed in ff8320c, gave 0.91 of 0.3.0 in three alternated runs (3,057, 3,130 and 3,057 against 3,505, 3,373 and 3,340). The next trial is 19aed61, with 60 sessions.
The host's speed changed by 12% during it, so these are shares of CPU in task code, which follow the rate per core but do not drift.

| variant | % in task code |
|---|---|
| 0.3.0 | 53.8; 54.3 |
| ff8320c | 50.1; 51.5 |
| workers under `SCHED_BATCH` | 50.4 |
| a packet costs three times as much | 49.4 |
| **a doze of 1.5 ms** | 53.0 |
| **the workers' policy, and the node pinned at home** (W) | 54.1 |
| W, and workers stay pinned | 56.0 |
| W, and dearer packets | 53.2 |
| that, and 8 jobs a slot | 53.8 |
| that, with 4 jobs, a doze of 2 ms and a tick of 2 ms | 53.9 |

I had dropped the workers' policy and the node's pin because neither gave anything in the first pass. There each was taken from a variant in which the node still preempted its workers.
They pay only together with the node's policy: then no wake-up crosses cores or interrupts a turn.

Pinning at every sleep was then 2.6% of all CPU. Pinning only a worker that finds itself elsewhere gave 55.1 and 54.9% in task code, against 51.7 and 53.2, and 52.4 and 54.7 when it
stayed pinned for four sleeps. Those were 8 nodes on a busy host.

## Choice

A busy one-slot node claims a core by binding its name as an abstract socket, so nodes on one host never pick the same and a dead node frees its own. A worker is pinned
there only while it sleeps. Staying pinned gave 3% more, and was dropped because a task, its subprocesses and native thread pools would see one core.
Debug workers are left out, as steps were slower in the runs that pinned them. The node runs there too, and dozes for 1.5 ms. A node with a light client does none of this.

With several slots, following cost more than it gave and a home gave nothing, so those nodes leave it all to the kernel. Following is deleted.

## What failed: empty tasks

Four nodes of 4 slots, with 256 jobs in flight, in tasks a second.

| 0.3.0 | as it was | workers' policy | that and home cores | and staying pinned | and 64 jobs a slot | that, for leaves too | 64 jobs a slot alone |
|---|---|---|---|---|---|---|---|
| 406,634 | 132,356 | 124,196 | 107,763 | 121,142 | 142,834 | 151,685 | 141,616 |

The 142,834 is without staying pinned, and the last two also allow 32 brief parents a slot. Nothing came near. A job has 5 parents and so 10 turns of a cold process, and costs
about 1,400 µs more than in 0.3.0. The profile is flat, and is led by the first instruction after each sleep and by the kernel's first touch of the futex's page. I read that as misses in the caches and the TLB,
with over 300 processes taking turns, but these machines have no counters to show it. If so, no hand-over removes it, and `shares_process=True` is the only way back for tasks that do nothing.

## A stale layout

[The linker's list](100-code-layout.md) was still 0.3.0's, and most of its names were gone. It is renewed, from the build with the debugger alone. Its gain was not timed apart.

## The result

Tasks a second per core with 60 sessions, alternated, in the order of the pairs. The first three are at 751b502, and the rest at b24905e on another machine.

| 0.3.0 | 3,011 | 3,911 | 4,014 | 2,929 | 2,790 | 3,298 | 4,189 | 3,922 | 3,521 |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 3,629 | 3,604 | 4,081 | 2,797 | 3,018 | 3,602 | 3,879 | 4,281 | 2,931 |

I added the six because the first three had drifted too much to judge. So did the six. The share in task code is 55% in both releases, so I take them to be level, and 1.3 times is far off.
It would need the overhead of 130 µs a task halved, and no part of that is over a tenth.
