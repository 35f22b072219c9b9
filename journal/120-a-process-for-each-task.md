# A process for each live task

Subject: Workers and their processes

**Problem.** A worker ran other tasks while one waited. `random.seed(s); get(child); random.random()` was wrong for 86 to 99
tasks of 100, and so were the working folder, the environment and module globals. A seeded differential test, which sets
such state, waits and reads it, found 310 wrong readings of 1,305 on one slot of 0.3.0. The same sharing let a paused task's lock stall
production, kept tasks off the main thread, and made bystanders of a crash.

## Options

| design | right? | price |
|---|---|---|
| Threads that share a process (857a366, and today's `shares_process=True`) | no | none |
| Save and restore state round each wait | no: the list of state has no end | not built |
| A process for each live task (22d5300) | yes | below |

A crude trial of the third took 0.3.0's `solo` path for every parent, with the caps on processes lifted, and kept 0.71 of the Kestrel number.

The third is the default. A process is keyed by client, code, thread count and environment, and a debug worker also by its session.

## Getting the speed back

All figures are Kestrel with short tasks in a closed loop of 48 jobs, on 8-core AMD EPYC virtual machines, as 8 nodes of one slot,
with no session. Runs on one machine differ by 10% and more, so each variant is given as a share of 0.3.0's tasks a second per core on the same
machine. The variants were switches in one build, which was not committed.

**A hand-over through the node is too slow, so there is none.** The starting design was to pass a slot from worker to worker in shared memory. I
counted the switches instead: a parent's turn costs one switch in and one out whoever arranges it. So the node
learns which functions block within 2 ms, starts those at once in a process of their own with no slot, and lets the kernel share the core. Leaves
stay back to back in one process. No shared run queue was needed.

| first build, with one part switched off (one run each) | share |
|---|---|
| all of it | 0.75 |
| brief parents wait for a slot | 0.67, and 5.8 of 8 cores busy in place of 7.2 |
| at most 2 brief parents a slot, not 8 | 0.76 |
| the node wakes for every parent, though every slot has work queued | 0.71 |
| no doze on the network | 0.74 |

That was no better than the crude trial's 0.71. Per process, the scheduler's own figures showed why: on average 6 parents and 2.7 nodes were waiting
for a core while 1.7 cores were idle, and there were only 500 migrations a second. The kernel wakes a process where it last ran, so one node's parents
queued behind another node's leaves. Pinning each node and its workers to a core from outside gave 0.97, against 0.3.0 pinned the same way.

| five machines, one run on each | shares | median |
|---|---|---|
| the first build | 0.74, 0.77, 0.80, 0.73, 0.82 | 0.77 |
| A: a brief parent also resumes without a slot; an empty ring restarts at its first page | 0.73, 0.91, 0.85, 0.77, 1.03 | 0.85 |
| the node follows its leaves' core, and the ring | 0.80, 0.88, 0.84, 0.80, 1.01 | 0.84 |
| the node and the parents follow, and the ring | 0.81, 0.90, 0.98, 0.84, 0.82 | 0.84 |
| A, and the parents follow | 0.74, 0.89, 0.90, 0.88, 0.93 | 0.89 |
| A, and both follow | 0.92, 1.11, 0.93, 0.84, 1.09 | 0.93 |
| the same as committed (8c65621), a quarter of an hour later | 0.95, 0.88, 0.78, 0.67, 0.85 | 0.85 |
| the row before it, beside that | 0.90, 0.81, 0.70, 0.99, 0.77 | 0.81 |

So the parts cannot be told apart at this noise, and together they win back between a third and two thirds of the loss. As one node of 8 slots, A gave 0.75 to 0.93.

Following never leaves a process tied: it moves to the core before it sleeps, and takes its whole mask back. So no task or subprocess can see it, and the five patched `posix` calls are
needed only in shared workers. It is off while the machine has an idle core. Following the node's core, and not the leaves', gained from nothing to 9% in three runs.

With dozens of processes, a node that read every ring in every turn would pay for each that only waits. One shared page now says which have written. That was not timed apart.

## What is left

Sessions cost more than they did, as each has processes of its own on every node that its work visits. With 30 sessions the share was 0.69 to 0.78 (8c65621), and
0.73, 0.76 and 0.95 once forks were cheaper (4260872). There were 600 workers, and 40 forks a second took a core. Marked work left its warm nodes whenever production's queue was long,
which no longer slows it, so it now stays (247c10d). [Benchmarks](../docs/benchmarks.md) has the release's figure.

## Wrong guesses

- I expected cold caches and page tables to be the cost, and estimated 160 µs for each turn of a parent. Pinning did nothing about those and recovered nearly all of it.
- I took threads that a task leaves running to be the plain call's behaviour. A check from outside showed one changing the next task's folder. A process in which the
  task's own code still runs is not used again. Libraries' threads and those of an import do not count, or a cached database client would cost a process for each task.
- A copy of the main context was meant to keep `decimal`'s rounding and leak nothing. But `decimal` changes its context in place, and a module
  imported inside a task sets its variables in the copy. The first needs a copy of its own. For the second, a task that imports passes its variables on.
- `asyncio.run` unsets the thread's event loop, which mattered once that was the main thread.
