# No priority for debug workers

Subject: Scale

**Problem.** On a saturated host a step [mostly waits for cores](2801-five-crossings-for-into.md). A scheduling group for each debug worker had cut a first step from 23 to 14 ms, but [`setsid` changes what tasks do](2722-a-session-for-each-debug-worker.md).
A second fork, or a cgroup, would give the group without that. Before building either, I measured what they could gain at most.

A worker at a nice value of -10 has nine times the weight of each of production's, which is about what a group would give it. The [switches](2802-switches.patch) also try two things that need no privilege.

These are six runs of 6 s each of the Kestrel run, in a shuffled order, on a quiet 32-core AMD EPYC virtual machine. Two ran at a time, on 16 cores each. The build was optimised, without LTO.

| variant | `into` p50 in each run, ms | median | `follow` p50, median | `next` p50, median |
|---|---|---|---|---|
| as it is | 15.2, 18.6, 13.4, 21.6, 19.6, 13.8 | 16.9 | 15.7 | 7.9 |
| debug workers at nice -10 | 13.1, 14.2, 14.4, 14.3, 12.1, 11.8 | 13.7 | 13.6 | 7.1 |
| debug workers with a slice of 0.3 ms | 15.0, 16.8, 12.3, 16.7, 16.5, 14.7 | 15.8 | 15.5 | 7.1 |
| a node is [alert](1202-an-alert-node-after-all.md) for 15 ms, and after its workers' messages too | 17.5, 17.6, 14.2, 15.5, 14.1, 13.2 | 14.9 | 14.7 | 6.9 |
| the last two together | 16.2, 17.3, 21.0, 19.0, 15.5, 17.9 | 17.6 | 16.1 | 7.4 |

No variant moved the p99, which was 33 to 470 ms in these runs. [Fork servers](2800-sessions-started-fork-servers.md) set it then, so these runs say little about the tail.

**Choice.** None is kept, and no group will be built. The most that one could gain is about 3 ms of 17, on a saturated host. A machine that is 20% busy has no queue to pass.
A second fork would add 7 ms of CPU to each start with pandas, which production pays, and a cgroup needs a delegation that containers lack. The other two are within the spread of the runs.

**A wrong guess.** The trace showed nodes waking 4 ms late in mid-step, so I expected the longer alert to be the gain. With the short slice it was the slowest row.
