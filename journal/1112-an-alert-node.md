# Steps on a saturated node: no gain shown

Subject: Speed and its measurement

**Problem.** At saturation a warm `into` takes several times what it does on an idle cluster, so fewer starts cannot alone bring its p99 to 25 ms.

**Guess.** A step is some thirty wake-ups in a row. A busy node runs under `SCHED_BATCH`, and ignores its network for up to 1.5 ms at a time. [The patch](1112-an-alert-node.patch) ends both for 4 ms after any debugging message, and can give the node a slice of 0.3 ms.

These are runs of 10 s, with 15 sessions, four nodes of one slot and 24 jobs in flight, on four cores. The build was optimised, without LTO. The host's load was 45 to 100, and other work used the same cores.

| variant | `into` p50 in each run, ms | `next` p50 |
|---|---|---|
| as it is | 46, 35, 25, 25 | 12, 12, 12, 12 |
| alert | 21, 37, 26 | 9, 11, 11 |
| and the node's short slice | 22, 36, 30 | 10, 12, 9 |
| and the same slice for debug workers and sessions | 35, 33, 23 | 12, 11, 9 |

Short slices for debug workers and sessions alone gave 23 and 38 ms, against 25 and 26. [They did not help at 70% either](33-the-first-second.md).

Runs of one variant differ more than the variants do. An alert node also gives up batching, at production's cost. So it was not committed. It is worth a run on a quiet machine, with `X_ALERT=4000` and `X_SLICE=300`.
