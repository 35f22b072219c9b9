# An alert node, after all

Subject: Speed and its measurement

**Problem.** At saturation a step's p99 was 25 to 30 ms, against an aim of 25. [1112](1112-an-alert-node.md) had a patch for that, but only a busy host to time it on.

For 4 ms after a debugging message, an *alert* node does not doze, and leaves `SCHED_BATCH`. It can also ask for a slice of 0.3 ms, with which Linux 6.12 and later let it preempt its worker. None of this needs a privilege.

## Figures

The machine, the build and the cluster are those of [1200](1200-starts-on-spare-time.md). These are four runs of 6 s each, in a shuffled order, with 60 sessions and 96 jobs in flight. Times are in ms.

| variant | `follow` p99 | `into` p99 | job p99 | thousands of tasks a second |
|---|---|---|---|---|
| as it was | 27, 25, 28, 30 | 23, 26, 22, 30 | 68, 68, 57, 65 | 63, 63, 71, 63 |
| alert | 21, 28, 23, 31 | 28, 27, 29, 23 | 84, 63, 64, 62 | 50, 63, 65, 65 |
| **and the short slice** | 17, 19, 17, 19 | 23, 27, 29, 27 | 60, 65, 56, 59 | 68, 66, 71, 68 |

`into` did not gain. A run has about ninety, so their p99 is the slowest, and most are a session's first.

The feared cost was production's batching, so two more trials had engineers at six times their pace.

| trial | production | `into` p50 | `follow` p50 |
|---|---|---|---|
| 45 turns at 28,000 tasks a second, alert without the slice | p99 -12% (-18 to -6) of undebugged, against -11% (-16 to -5) | 4.8 to 4.2 | 5.5 to 4.7 |
| 45 turns at saturation, with the slice: two nodes and eight sessions on a busy host | 6% more tasks (-2 to 15) | 18 to 14 | 23 to 15 |

**Choice.** Alert, with the slice. No cost showed, though the intervals allow one of a few percent. A marked job of thousands of tasks a second could keep its nodes alert throughout, and that was not timed.

The old patch would have passed the short slice on to a fork server that started meanwhile, and so to its workers. A test in `crates/ring/src/cores.rs` covers that.
