# Eight hundred machines

Subject: Scale

The timetable ran on 16 machines, then on 62, then as 800 nodes on those 62, three times, until that passed. The last step was the
cheap one that mattered: it found [a join that never ended](102-a-crowd-at-a-slow-voter.md) and [a storm of dials](103-links-that-feed-on-load.md), either of which would have wasted
the 800. It could not show what needs 800 cores' worth of load.

The 800 were held for 47 minutes, of which 14 went on starting them and copying files. Three builds ran.

| build | what it is | what it played |
|---|---|---|
| A | d8ecc0c | the whole timetable |
| B | 49661f3 without 2b9df6f: [workers made ready](98-a-worker-before-the-step.md) and [fewer probes](99-crossings-in-a-step.md) | sessions, 70% load, outages |
| C | af72d0f with fa50921 to 4cd64af: fewer links | saturation, outages, short tasks |

**A later build, 8cd202b, ran on 62 machines, not on 800.** It passed every check there, with the ten-minute pause. It also has a session's own links, which should shorten steps further.

## Steps

| p50; p99 in ms, three runs | A | B |
|---|---|---|
| `into` | 35, 34, 37; 68, 72, 76 | 17, 18, 18; 36, 34, 38 |
| `follow` | 26, 26, 26; 70, 71, 61 | 18, 18, 19; 36, 31, 38 |
| `next` | 18, 17, 19; 29, 32, 34 | 11, 11, 11; 26, 29, 20 |
| steps to a machine that is new to the session, of 571 | 400 | 60 |
| `follow`s that changed machine, of 279 | 269 | 137 |
| `into` at 97,000 tasks a second | 50; 172 | 21; 66 |
| job p99 with sessions; undebugged | 64.5, 65.8, 64.7; 82.5, 65.4, 63.6 | 67.2, 64.2, 66.6; 67.4, 62.2, 64.6 |

The builds were not alternated. B's steps are easier as well as faster, since it arranges for fewer of them to be cold. A's 82.5 ms was measured while
the second cluster was still up.

## Outages

| | A | B | C |
|---|---|---|---|
| p99 of jobs with no retry, ms | 534 | 225 | 113 |
| their slowest, s | 17.8 | 9.5 | 1.2 |
| the busiest voter's machine | 97% | 74% | 84% |
| the leader was killed | no: it was too busy to say that it led | yes | yes |
| live voters reported lost to a session | 3, which took up to 11 s to start a task | 1, for 0.7 s | 0 |
| races that the fast task lost | 2 | 0 | 0 of 9 |
| rows that break a rule only by clock offset | 17 | 38 | 54 |

A model that had not written the product read the records. In one of A's races the fast task started 4 s late on a busy voter. In the other its machine stalled
for 2.6 s just after the detach, which was charged to it, although only the pause had kept it there. That was a wrong answer, [since mended](105-a-stall-in-a-race.md).

The checker allowed clocks to differ by 0.1 s, and they differed by up to 0.21. From 12,885 causal edges in C's record the reader bounded each machine's offset to about 10 ms. With
those taken out, 39 of the 54 rows are proved to come after the command, the other 15 lie within the bounds' width of it, and no rule is broken. The checker now measures
the offsets itself.

## The long pause

With A a second quote stopped after 535 s, 5 s after 40 machines were lost. The drill had not kept the session's events, so the cause is not proved. But Kestrel wrote
each parent's node into its children's arguments, to count hops. A parent that is retried on another node then makes a different call, and rightly gets a new child. Killing the
parent repeats it on five local nodes. Debugged jobs now leave the node out (4cd64af). So the benchmark's own job had never been fit for adoption, and no smaller run had happened to
lose one of its two ancestors. There was no time for another 600 s on the 800.

## What I expected, and what happened

| guess | finding |
|---|---|
| First packets on idle paths would spoil steps. | With A, 70% of steps went to a new machine, and none took over 102 ms. The backbone did its job. |
| Fetching new code from one client would be slow. | The first measured second, 6 s after a cold start, had a p99 of 121 ms. |
| What costs nothing extra at 62 machines would at 800. | Saturation fell from 313 tasks a second a machine to 189, through bounces. It is now 253, on machines that were not the same ones. |
| Two clusters on the same machines compare fairly. | They do, but their voters were 80 to 90% busy, and set the p99 of both. That comparison says nothing at 3%. |

## What gives way next

The voters. They are 50 to 70% busy at a load that takes 23% of the others. They also run tasks, relay for the backbone, and are every client's gateway if `cluster.json` lists them.
Those three jobs are [now kept off them](110-sparing-the-voters.md) in a large cluster. Why a kill doubles other jobs' p99 for 9 s was not found, [nor on 300 local nodes](109-links-after-an-outage.md), where two causes of a busy node's silence were.
