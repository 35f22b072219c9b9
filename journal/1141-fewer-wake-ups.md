# Fewer wake-ups, and an exact share at home

Subject: Speed and its measurement

**Problem.** A short task costs over one process switch, and most of its overhead is code that runs cold afterwards. Of a job's 17 tasks only about three are parents, but they take nine turns.
And on two nodes only 45% of short children changed node, and 41% of typical ones, so those runs did not count.

**A wrong guess: that some new feature was dear.** A release build of da515c39 was profiled on Kestrel's jobs with no work in them. The nodes' loops had 29% of the samples, and their profile is flat.
Of theirs, the kernel has 29%, copies 9%, `malloc` and `free` 8%, and the largest function of ours, `settle`, 1.6%. The counts for `top` take 1.4%, and `own_load` 0.3%.
No function for moves, deadlines or slow nodes reaches 0.2%, though parts are inlined. So no allocation was chased: all of them are 2% of the whole. The lever is the number of turns.

## Method

Optimised builds without LTO ran on four cores of a busy host, at load averages of 30 to 130 on 32. Every answer was checked. [The patch](1141-fewer-wake-ups.patch), on aeca134d, has every option behind a switch in a mapped file.
So one cluster of four one-slot nodes could take turns at them, in random order, for ten rounds of 0.6 s with 24 short jobs in flight. A gain is the ratio of the share of CPU in task code.
**Its interval is 0.03 to 0.06 each way, so no single row is sure.** Switches are steadier.

| change, alone | gain | switches a task | kept |
|---|---|---|---|
| none | 1 | 1.22 | |
| B. 46% stay home, first those with ref arguments | 1.04 | 1.19 | yes |
| C. One wake-up for a parent's `get`s | 1.07 | 1.08 | yes |
| E. A new parent queues behind an ending one | 1.05 | 1.11 | yes |
| F. A launch does not wake a ticking node | 1.03 | 1.22 | yes |
| F, and only the last worker to sleep on a home core wakes the node | 1.02 | 1.19 | yes |
| G. Eight jobs a slot | 1.07 | 1.09 | no |
| At least 12 offers in a worker | 1.06 | 1.17 | no: 0.99 on top of B, C, E and G |
| Packets wait 1 ms on one host too | 1.02 | 1.33 | no: an eighth of the cores idled |
| B, C, E, G and both parts of F | 1.10 | 0.93 | |

On top of B, C, E and G: both parts of F took switches from 1.03 to 0.94, and holds of 60 ms in place of 20 to 0.95. A dearer packet gave 0.99, and eight parents to a node 1.00.
A tick and a doze of 3 ms gave 1.06 with F and 12 offers, but nothing in the real command, and a step would wait longer at each hop.

The real command ran alternately, closed loop, for 6 or 7 s. These have G.

| sessions | share in task code, before | after | tasks/s per core, before | after |
|---|---|---|---|---|
| 15 | 0.366; 0.347 | 0.412; 0.404 | 1,608; 1,525 | 1,961; 1,879 |
| 6, at four commands a second | 0.381; 0.385 | 0.429; 0.412 | 1,680; 1,641 | 1,890; 1,820 |

A first round is left out, as the host's load halved in it. Later steps' p50 was 25 and 28 ms before, and 22 and 25 after. With no work in the tasks, CPU for each fell from 211 to 168 µs, a gain of 1.23 ±0.06.

**What was kept, which has no G, gains 1.05.** Four more pairs had 15 sessions. The host's speed drifted, so tasks a second lost two of them.

| | before | after |
|---|---|---|
| share in task code | 0.412; 0.435; 0.409; 0.394 | 0.443; 0.457; 0.423; 0.408 |
| tasks/s per core | 3,139; 3,493; 3,570; 2,960 | 3,681; 4,355; 2,976; 2,734 |
| job p99, ms | 81; 80; 79; 95 | 74; 58; 87; 94 |
| slowest of 34 later steps, ms | 33; 33; 29; 40 | 41; 24; 34; 33 |

**Keeping children at home** is B's 1.04 ±0.06, with the values that are no longer copied. The single gains do not add up, so it could be anything from none of the 1.05 to all of it. It saves only a tenth of the switches that are saved.

| children that change node | 2 nodes | 4 | 8 | 16 |
|---|---|---|---|---|
| before | 45% | 61% | 76% | 87% |
| after | 54% | 55% | 62% | 74% |

With typical tasks on two nodes, 54% change node, both at saturation and at 400 a second.
1,000 nodes were only played to one runtime, in `crates/sim/src/scenes/busy_parents.rs`. Three near neighbours in place of six showed nothing in single runs.

## The designs

**The share** was an average with a threshold, which gave way under any imbalance. It is now a running account, and staying costs more with each task past it. That holds for longer tasks too, which are not batched.

**C** needs no change to the job. A node learns that a function reads on when a call's second `get` is answered within 40 ms of its first, with no launch between and no child left.
It then holds the first reply of later calls until their children have ended, and sends along up to 32 KiB of results that nobody else holds or has read. Errors, values with refs, and debugged or recorded tasks are left out.
The cost falls on a call whose child waits for what the parent does between its reads. That call loses 40 ms, and its function must then show eight times that it reads on.
An `await` is held too, but does not yet use what was sent along.
After an attach, a result that was sent along counts as read, so a `follow` of it is refused and never lands wrongly.

**E** uses the offer cells. If the ending parent waits again or runs for three ticks, the offer is taken back.

## What it costs elsewhere

Single runs of 5 s, with G. Job p50 and p99 in ms.

| traffic | before | after |
|---|---|---|
| 500 tasks/s | 10.3; 28 | 11.0; 32 |
| 5,000 tasks/s | 22.7; 229 | 21.5; 249 |
| closed loop, with one node of four killed | 62; 157 | 61; 294 |

One launcher still fills a cluster: sleeping tasks used 90 to 95% of 40 one-slot nodes, in a development build of what was kept.

**G lost here.** Beside a batch, a cold cluster was offered 2,500 tasks a second, which is near its limit. With G it did fewer tasks for each core than the old code in four pairs of eight, by 10 to 32%, and once had a p50 of 1.7 s against 21 ms.
Without G it did more in three pairs of three. The likely cause is the [storm of forks](171-a-storm-of-forks.md), though forks were not counted, and the old code's own p50 ranged from 21 ms to 3 s. So the limit stays at four.

**The aims are missed** by this part alone: 1.05 for 1.35, and at most 1.2 for 3 on empty tasks, which were timed only with G. A waiting parent still takes two turns in its own process.
