# Memory on a task's path

Subject: Speed and its measurement

**Problem.** With short Kestrel tasks, 67 to 70% of CPU is in task code, and the aim is 75%. [87](87-where-the-time-goes.md) put a fifth of the rest in
`malloc` and copies. Allocators had failed three times, but always before [workers kept their core](77-a-worker-keeps-to-one-core.md).
**No allocator was kept.**

## The profile

At 28a9425, on a quiet 32-core AMD EPYC virtual machine: 4 nodes of 4 slots on 16 cores, 96 jobs in flight, no sessions, 3 s a run.
The range is of three runs. Task code had 67 to 68% in them.

| where | % of samples | the largest part |
|---|---|---|
| workers: CPython | 76.0 to 76.8 | about 8 points are outside task code: Kestrel's own bookkeeping, and making and freeing values |
| workers: hopstep | 4.2 to 4.4 | pickling and unpickling, 1.3 |
| workers: the kernel | 3.9 to 4.2 | waking and switching threads, 2 |
| workers: `libc` | 3.3 to 3.6 | `malloc` and `free`, 1.2; copies, 1.0 |
| nodes and clients: hopstep | 3.9 to 4.2 | AES-GCM, 0.5 |
| nodes and clients: `libc` | 3.1 to 3.4 | copies, 1.9; `malloc` and `free`, 1.0 |
| nodes and clients: the kernel | 2.8 to 2.9 | |

## What was tried

- **Spare blocks** (5464959). `malloc` keeps a freed block for the thread that freed it, but a worker's threads take turns on one
  core. So a stack for each size, shared by all threads, sat in front of it. It touched no block, and never waited, so `fork` was safe.
- **A ring that rewinds** (63a464e, on top of that). An empty ring started again at its first byte, so that its 256 KiB did not pass
  through both sides' caches.

Runs a minute apart differ by more than either change. So two builds ran at the same time, each on half of the machine, and then changed halves.

| six pairs | share in task code, points | tasks a second per core, % | the same with `--size none` |
|---|---|---|---|
| spares against none | +0.8, +0.2, +0.8, -0.1, +0.3, +0.5 | +1.7, -0.4, -5.9, +1.0, +1.6, +1.7 | not run |
| both against spares | -0.9, -0.6, -0.7, -0.2, -0.3, -0.3 | +0.6, -1.2, -0.8, +1.0, -0.2, -1.2 | -3.8, -1.3, -2.4, -1.6, -3.8, -3.8 |
| both against none | -0.1, +0.3, +0.7, -0.6, -1.6, +0.6 | -0.7, +0.7, -2.9, -1.4, +6.6, +0.6 | +0.1, +1.4, +0.1, +1.0, +2.2, -1.2 |

Spares took 1.7 points off `libc`, and our own code rose by 0.8. They probably gain 1%, and 3% with no work. That does not pay for
a hundred lines of allocator, nor for the rounding: a node that had held 30,000 values took 360 MB against 347. db1cbf0 removes both.

These were set from outside, in alternated runs:

| share in task code, % | at 28a9425 | with spares |
|---|---|---|
| as it is | 68.6, 70.5, 69.9 | 70.5, 69.8, 68.5 |
| one arena | 70.7, 71.1, 69.4 | 70.3, 69.3, 68.5 |
| mimalloc 2.0, preloaded | 69.0, 68.7, 69.2 | 70.4, 70.3, 67.4 |
| one arena, in huge pages | 70.2, 70.0, 70.4 | 71.0, 70.6, 71.1 |

Huge pages may be worth a point. They would change how users' own code allocates, and their cost in memory was not measured.

The runs with spares also had the unpickler compare short strings as three words, with no `memcmp`. Its share went from 1.02 to 1.06% to
0.93 to 1.00%. In a profile on a busy host, three quarters of the look-up was the first load from its table.

## Wrong guesses

- I expected rewinding to help, as it touches less memory. It lost in all twelve pairs. A likely cause is that the writer then takes
  lines that the reader's core still holds; the machine has no counters to show it.
- I expected a faster cipher to matter. All of AES-GCM is half a point, so none was tried.
- `memset`, at half a point in workers, looked like ours. The callers that could be traced were the task's own multiplications.

## What is left

All of `malloc` is about 2 points, and all copies 3. Even if both were free, that would barely reach 75%. The ways that remain change
the design, and none was built: a result that is only another task's argument could go straight to that task's node, and not through
its owner; and fewer turns of a node save CPU, at a price in latency ([09](09-pushing-or-stealing.md)). Running a task where its
arguments are gained about 2%, and was not kept ([114](114-one-job-hop-by-hop.md)).

## Giving memory back

Those 30,000 values were of 0.2 to 20 KB, and the node still held its 347 MB after their refs had gone. That looked harmless until
`test_values_are_freed_with_their_last_ref` failed once, on a busy host. Six repeats of it ended from 65 MiB below their start to 72 above, with
170 to 200 MiB in one idle node. With `MALLOC_MMAP_THRESHOLD_` fixed, that node ended at 21, so nothing had leaked.

| option | MiB in that node afterwards | the 50 rounds, s |
|---|---|---|
| as it was | 171 to 207 | 3.6 to 4.0 |
| every block over 128 KiB is a mapping | 21 | 7.5 |
| **`malloc_trim` once a node has had a second with no work, and when a worker drops its large values** | 26 to 34 | 3.5 to 3.8 |

The trim stops the node's thread for 0.1 to 0.2 s for each GiB that it returns, which is why it waits for a lull. A node that never has one keeps its
memory, and uses it again. A client's process is the user's, and is left alone.
