# Saving stood still behind a leader's pinned tasks

Subject: Membership and draining

**Problem.** On 476 real one-core machines, a zone with two of the five voters was cut off. Saving stood still for 8.6 s, from 4 s into the cut. The promise is 5 s.

## What the machines' samples show

| s into the cut | |
|---|---|
| from 20 before | The leader's machine is never idle. The history checker pins tasks on it, and 11 to 20 are queued. The other voters that stay have a sixth to two fifths of their time to spare |
| 3 | 124 nodes are evicted. All three voters are full |
| 4 | Saving stops |
| 5 to 9 | All 318 nodes on the majority's side have no lease. The leader forks 15 workers, and has a quarter of its time stolen. The other two log that it does not answer within 1 s |
| 10 | A new voter has a vote, and in that second every lease is back |
| 13 | Saving goes on |

With three voters left, each lease and each commit needs all three. The leader's threads, and the process that carries its packets, had no more right to its one core than each of its workers.

The samples do not show the last 3 s. From the code: a node gave up its order whenever the leader's answer to a heartbeat was late, sent it by another voter, and gave that up when an answer came. Each change cost the leader a handshake.

The same run's leadership was handed on three times in the 11 to 16 s of the join, each time because the leader was slow. Leading was what made it so, and each time all who were queued had to call again.

## Changes

| change | |
|---|---|
| A dedicated voter's workers are nicer by 10 | They run only pinned tasks, and those from before it had the vote |
| A voter that has said that it is swamped stays the route for orders | A new leader still ends an order at once |
| A leader does not hand over for slowness while it has a crowd of joiners | It still does if its disk is stuck, or it reaches too few voters |

| option | why not |
|---|---|
| Raise the control threads' priority | Only root may |
| Make the fork servers nicer too | It cannot be undone, and their later workers would inherit it after the vote has moved |
| Refuse tasks that are pinned to a voter | Programs that name nodes would break as their cluster grows |

**The cost.** A pinned task on a dedicated voter gets what the heartbeats leave. A worker that outlives its node's vote stays nice until it ends.

## Measured

I could not make the leases lapse on one host, where a heartbeat is ten times cheaper. With 105 nodes, two voters cut off, and 16 busy tasks pinned on a leader of one core, once each:

| build | the tasks' niceness | submits in 9 s | p50; slowest, ms |
|---|---|---|---|
| before, optimised | 0 | 82 | 77; 188 |
| after, for development | 10 | 131 | 29; 256 |

**So the promise is not yet shown to hold on real machines.** The other two changes were not measured. No test checks the niceness, as it takes 100 nodes.
