# Stops came late on a full voter

Subject: Scale

**Problem.** On 476 machines [the history checker failed](2960-real-machines-with-cells.md#the-checkers-verdict-on-476): three stops came late, and three never came. The four that were traced waited for a task that was pinned to one voter.
That voter had no idle time, ended two tasks a second, and had up to 67 queued. Its workers were [nicer by 10](2841-a-leader-with-pinned-tasks.md).

**Change.** On a dedicated voter a session's workers are nicer by only 5. Production's are still nicer by 10.

## Method

One host ran 13 nodes and the checker's recorder, with 12 engineers, for about 35 s and with no fault. One voter had a core of its own, and its workers' niceness was set by hand.
A real-time process took 60% of that core in bursts of under a millisecond, to make it a slow one. A stand-in for heartbeats and tunnel wanted half of the rest, at nice 0, and noted how far behind it fell.
The voter was a follower with a development build. It was not dedicated, so it got some unpinned tasks too.

## The cause

**The pinned load is more than the core has left.** With an optimised build and a full-speed core, workers and fork servers took 17% of it to end 810 tasks, and the node 7%.
With 30% of the core, the stand-in wanted 16% and the node took 5%. That left 9%, about half of the need. The voter then ended 2 to 11 tasks a second, with up to 40 queued.

So a backlog stands, and about seven of production's workers are runnable. A session's task does not wait in their queue. But its new worker was only their equal, and took seconds to start.

## Options

Two probes asked for one marked and one caught stop after another on that voter, in the first three runs of a row at most, and in one of the chosen row. Each figure is one run.

| niceness of production; sessions | runs | a marked stop, median s | the stand-in's worst lag, s | the checker's pauses | runs that broke a rule on stops |
|---|---|---|---|---|---|
| 10; 10, as before | 5 | 3.7, 2.3, 2.0 | 14, 10, 5, 10, 11 | 45, 43, 50, 37, 40 | 3 |
| 10; 0 | 5 | 0.5, 0.5, 0.7 | 11, 11, 16, 15, 17 | 49, 49, 52, 50, 48 | 0 |
| **10; 5** | 3 | 1.0 | 9, 8, 11 | 48, 47, 53 | 1 |
| 19; 0 | 1 | 0.8 | 7 | 53 | 0 |
| 0; 0 | 1 | 0.7 | 20 | 48 | 0 |

Sessions at 0 were best for stops, but gave back about half of what 2841 had won for heartbeats, and every lease depends on those. At 5 the lag was as before. **The runs are few and noisy,** and I did not trace the broken rows.
With production at 19 the voter ended one task a second, and a caught stop had not come after 28 s. With no niceness the queue clears, but at the heartbeats' cost.

I did not try a hand-over of the lead. The checker pins tasks to all five voters, so that would move the queue and not end it.

## What is still wrong

- Production's pinned tasks still queue on such a voter. A job that is caught or attached to begins as production, so its first stop can still be late.
- The stand-in fell seconds behind in every row, as one thread cannot keep half of a core against so many. It ranks the options, and does not show that saving resumes in 5 s.
- The voter forked 40 to 60 workers in a run, for 110 to 250 tasks. Fewer forks would lower the load, and I did not try that.

## Mistakes

- I first used 102 nodes on four cores. Their cold starts starved the rest of the cluster, so the voter was never full.
- I chose sessions at 0 after one pair of runs, in which the lag was alike. Four more pairs showed the cost.

**Test.** `crates/node/src/yielding.rs` reads the niceness of real processes.
