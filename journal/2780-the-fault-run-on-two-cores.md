# The fault run on two cores

Subject: Checks from outside, and users' trials

The short fault run (seed 16) failed on crowded cores: stops that never came, saved results that never came, and pinned tasks that began elsewhere.
Four recent changes could have done that: the bound on waiting tasks (ec4ef42c), cells (755640c4), the joiners' queue (d4c0165f), and storing a saved job's retry (e139e0aa).
A model read the worst record, and ran builds from before and after them side by side (model-made). **The cause is too little CPU.** Nothing was changed.

## What each job waited for

That record is of 29080f41, on two cores of a host with a load average of 296. Its clients took 9 s to start, and its first task began at 22 s. Times are from the run's start.

| Broken rule | What the record shows |
|---|---|
| `nothing_hangs`, 207 times | A backlog that still moved. All 98 saved jobs had begun, and 9 had returned. From 50 s to the end, 10 to 20 tasks began each second, over all five nodes. Each level of a tree queued again, often for 20 s. |
| `no_stop_fails_to_come`, 4 times | The tasks had not reached their lines. Three top tasks first ran at 70 to 72 s, after their engineers had given up at 52 to 58 s. The fourth job lost a node, and its last child began at 60 s, 5 s too late. |
| No backup of a pinned task, once | A first attempt, so no backup. Its node had been lost, and was back 19 s before the task began elsewhere. It was probably queued for that long; the record has no time of launch. |

## Before and after

Development builds, on a busy 32-core host. Each pair ran at the same time, and the second pair swapped cores.

| Build | Cores | Saved jobs that returned | Tasks begun | Length | Missed stops | Pinned tasks that began elsewhere too late |
|---|---|---|---|---|---|---|
| c660cc3e, before all four | 2 | 111 of 111; 103 of 103 | 1,590; 1,468 | 92 s; 95 s | 2; 2 | 0; 0 |
| fc1bf6ec, after | 2 | 103 of 103; 107 of 107 | 1,445; 1,525 | 68 s; 78 s | 3; 3 | 2; 1 |
| 29080f41 | 4 | 98 of 98 | 1,780 | 85 s | 0 | 0 |

The whole of `test_fault_run.py` passed at fc1bf6ec on four cores. On two, both builds begin about 25 to 30 tasks a second; on four, the busiest ten seconds had 105 a second.
In all four runs on two cores, no missed stop's task had begun when its engineer gave up, and nothing hung.
The old build misses the stops of the same two stories, `roam` and `stranger`. [0.5.0 did likewise](941-the-fault-run-on-starved-cores.md), with 203 hangs and waits of 38 s.

## Wrong guesses, and what is not shown

- The first guess was a deadlock, with waiting tasks holding back the jobs that they wait for. No saved job here waits for another, and every one began.
- The newer build broke more in both pairs, but the faults differed. The gateway that was killed was n2 in both of its runs, which cost `contest` its top task, and n3 or n4 in the old build's. That explains the third missed stop.
- The late pinned tasks are not explained so. Two pairs cannot tell chance from a longer wait for some tasks, and the four changes were not tried one by one.
- A record does not say whether a task that has not begun is queued or deferred.
- Two failures at 755640c4, at a load average above 560, left no record. One broke the same two rules. In the other a stop took more than 5 s, while the run wrote 15 task rows a second.

The test needs cores of its own, so its failure under `--crowd` says little.
