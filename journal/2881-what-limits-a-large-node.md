# What limits a large node

Subject: Speed and its measurement

**Problem.** One node of 32 slots should do as much as 32 nodes of one. **It does 0.5 to 0.7 of that with short tasks, and nothing here mends it.**

These are closed loops of Kestrel for 3 s, in an optimised build of 3f245687 with 16 code units. The machine had 32 EPYC cores, and lost 5 to 14% of its CPU time to its host. Each cell has three rounds, and every answer was right.
The rows of eight slots ran side by side, on eight cores each.

| nodes × slots | tasks | thousands a second | cores busy | % in task code |
|---|---|---|---|---|
| 32 × 1 | short | 59.0; 77.7; 68.9 | 26 to 27 | 48 to 54 |
| 4 × 8 | short | 59.1; 69.4; 60.5 | 22 to 24 | 55 to 57 |
| 1 × 32 | short | 36.5; 55.5; 35.2 | **13 to 17** | 52 to 56 |
| 8 × 1 | short | 21.4; 23.5; 22.5 | 7.8 | 58 |
| 1 × 8 | short | 15.2; 20.4; 17.3 | **5.3 to 6.4** | 59 to 62 |
| 8 × 1 | typical | 2.4; 3.1; 2.9 | 6.3 to 7.3 | 81 to 84 |
| 1 × 8 | typical | 2.6; 3.5; 3.1 | 6.2 to 7.3 | 89 to 92 |

So a large node's task costs no more CPU. Its cores are idle. With typical tasks, eight slots in one node do 1.07 to 1.13 times as much as in eight.

## Two limits

**At 32 slots it is the loop,** [as before](1100-one-node-on-many-cores.md). A profile of its thread had 16% in the kernel, 15% in `malloc` and `free`, and 5% in copies. No function of the runtime had over 2.5%.

**At 4 and 8 slots the loop is not full, and threads wait while a core idles.** The scheduler's events were traced for a second, on a node of four slots and four cores. Cores were idle for 15% of the time, and for 12% another core had a queue meanwhile.
The loop waited most, and then the workers of leaves, mostly behind each other. The loop took a third of a core. While it waits, every slot runs out of work, and not only one.

## What failed: a lease on each core

I took the leaves' waits for the cause. In [the patch](2881-a-lease-on-each-core.patch), a worker that runs leaves back to back notes its core in shared memory, and moves if another has it.

| thousands a second | 1 × 32 | 1 × 8 |
|---|---|---|
| as it is | 36.5; 55.5; 35.2 | 15.2; 20.4; 17.3 |
| leaves keep apart | 45.9; 49.5; 35.2 | 14.5; 18.9; 16.8 |
| and off the cores of the loop and the ring threads, while there are such | 47.5; 53.2; 39.7 | 14.0; 18.8; 16.0 |
| and parents do too | 54.5; 49.8; 40.2 | |

It lost 3 to 8% at eight slots in every round, and at 32 it is within the rounds' own spread. My reading is that with a leaf on every core, the loop never finds a free one. It is dropped.

## Options that are left

| option | evidence | what stands in its way |
|---|---|---|
| The loop outranks its workers | With the loop at nice -15, 1 × 4 did 1.36, 1.04 and 1.41 times as much in three pairs. With the workers at nice 10 it did 1.17 ±0.25, in twelve. The host took up to 30% of those cores | It is not shown. Without privilege only the workers can be lowered, for good, and their subprocesses with them. They would then lose to other programs in their scheduling group. **Try this first,** on a quiet machine |
| A short slice for the loop, or `SCHED_BATCH` for the workers | 0.98 ±0.15 and 1.01 ±0.19 in the same trial | No gain showed |
| Less CPU for each task in the loop | It needs about half of today's | The profile is flat |
| Several runtimes in one node | 4 × 8 gives 0.88 to 1.0 of the small nodes | Slots, memory, shares and values are [per runtime](1100-one-node-on-many-cores.md#options) |

**Decision.** A node keeps one runtime. A machine of many cores that runs tasks of about 0.1 ms should have several nodes, and the manual says so.
