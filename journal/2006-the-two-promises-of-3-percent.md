# The two promises of 3%

Subject: Speed and its measurement

[The manual](3100-the-manuals-figures-of-earlier-builds.md#what-the-debugger-costs) has the figures of 842785cd, the first by the present method. Both promises are still missed. Nothing was tuned.

- A cluster that has had a session did 7.5% fewer empty tasks than one with no debugger, and one that never had did 3.5% fewer. The intervals overlap, and no cause was looked for.
- Two copies of one build differed by 9 to 19% in p99, so 24 rounds cannot show 3% there.
- Stepping costs production nothing that shows. Sixty standing pauses raised a slice's p99 in all three runs, which is not traced.

The new method counts cold starts apart, so its better figures do not show that the doubling below is gone.

## With no session, on 59a6ef5

That is a build of 0.5.0, in three runs of 32 rounds. The table below was made with slices of 0.1 and 0.2 s and no gap. Those mostly time a node as it begins to batch, so it understates saturation and its latencies are unreliable.

| tasks | measure | without | cost | after a session | control | within 3% |
|---|---|---|---|---|---|---|
| short | tasks/s at saturation | 11,148 | +1.8% (+0.4 to +3.2) | +2.1% (+0.6 to +3.7) | -0.8% (-2.3 to +0.7) | unclear |
| short | p99 of a round, ms | 38.8 | +2.4% (-0.7 to +5.6) | +2.0% (-0.9 to +5.0) | +1.9% (-2.0 to +6.0) | unclear |
| short | p99 of a slice, ms | 29.2 | +1.0% (-0.4 to +2.4) | +1.4% (+0.1 to +2.8) | +0.1% (-1.6 to +1.7) | yes |
| short | p50, ms | 10.3 | +1.6% (+0.4 to +2.9) | +1.7% (+0.5 to +3.0) | +0.0% (-1.4 to +1.5) | yes |
| empty | tasks/s at saturation | 44,956 | +2.4% (+1.1 to +3.7) | +2.4% (+1.0 to +3.8) | -0.1% (-1.6 to +1.4) | unclear |
| empty | p99 of a round, ms | 21.1 | +8.2% (+5.1 to +11.5) | +6.4% (+3.6 to +9.3) | +0.4% (-3.2 to +4.2) | **no** |
| empty | p99 of a slice, ms | 14.0 | +5.4% (+3.8 to +7.1) | +6.7% (+5.2 to +8.2) | -0.2% (-1.9 to +1.7) | **no** |
| empty | p50, ms | 6.2 | +6.2% (+4.4 to +8.0) | +7.9% (+6.2 to +9.5) | -1.0% (-2.5 to +0.5) | **no** |

0.4.0 ran in turn with it. Without the debugger it did 53,012 empty tasks a second and 10,836 short ones. Its cost in a slice's p99 was +4.5% (+2.8 to +6.2) and +0.3% (-1.1 to +1.8).

## Beside sessions that start cold

The figures below come from whole runs of `hopstep bench` in turn, with the cold starts inside them.

These are of b309317, a late build of 0.5.0, in three such runs with their nine rounds pooled. The cluster has 16 cores. Each of 60 engineers has a process and a checkout with pandas, on the other 16.
The undebugged runs launch the engineers' jobs at the same moments with no session. Each cluster first has an undebugged run of 3 s, and the sessions start cold inside the 8 s.

The promise of 3% is **missed for p99, which doubled**, and **not shown** for throughput.

| production | undebugged | with sessions | cost | control | within 3% |
|---|---|---|---|---|---|
| tasks/s at saturation | 49,474 | 49,486 | 0.0% (-9.0 to +9.9) | -1.8% (-8.4 to +5.4) | unclear |
| job p99 at 70%, ms | 92 | 185 | **+101%** (+22 to +233) | +20% (-12 to +64) | **no** |
| job p50 at 70%, ms | 14.0 | 15.8 | +13% (0 to +28) | +16% (+1 to +32) | too noisy |
| the cluster's cores used at 70% | 13.8 | 14.6 | +5.9% (+2.9 to +9.1) | +3.9% (+0.4 to +7.6) | too noisy |

A run's p99 was 40 to 202 undebugged, and 119 to 354 with sessions. Both kinds of run fork the checkouts' workers in their first two seconds, which on 0.4.0 set the p99. Debug workers have the same CPU priority as production's.
On 0.4.0, three pairs of such runs differed too much to tell, and sixty sessions that shared one client and the cluster's cores raised p99 by 31% (13 to 42).

| step at 70%, ms, in each of the three runs | p50 | p99 | limit of 50 | aim of 10 |
|---|---|---|---|---|
| `into` | 9.7, 11.5, 10.3 | **104, 105, 102** | **missed** | **missed** |
| `follow` | 10.0, 11.8, 10.5 | 37, 46, 41 | met | **missed** |
| `next`, with its locals | 4.0, 4.9, 4.3 | 17, 20, 22 | met | **missed** |
| `into` or `follow`, to a node where the session has stopped before | 8.7, 10.5, 9.2 | 34, 40, 41 | met | **missed** |

With `--pace 8`, the engineers start together and give eight commands a second. In one pair of runs on 0.4.0 (cd387eb), **job p99 was 663 with sessions**, and 1,594 undebugged. With sessions it was
down to 44 by the fourth second. `into` had a p99 of 234, and `follow` of 159.
