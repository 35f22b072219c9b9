# The voters at 2,000 nodes, and a slow leader

Subject: Scale

On 800 real machines the voters were 33% busy, and 64% in outages. Heartbeats stop getting rarer at 800 nodes, as the lease bounds their round. So a voter hears 480 a second there, 1,200 at 2,000 nodes, and 3,000 at 5,000.

## Three changes

1. **A row for each name,** and records that copies of the roster share. A change wrote about 100 bytes for each name that there was, and now writes about 400 in all. Each batch of saved jobs also scanned the roster for its asker.
2. **Heartbeats have a thread of their own,** on voters only. The failure detector's clock runs on it, or a starved listener would count silence that it could not have heard.
3. **A silent crowd gets 8 s.** That is over 20 nodes and a fifth of the cluster, not counting the one zone that has most of them. A port that refuses is believed at once, as before.
   Each voter decides alone, and waiting longer can break no lease. The price: a third of a large cluster with no `--zone` is evicted 5 s later. Only a unit test has tried this rule.

`crates/control/src/crowd.rs` runs five real voters and stand-ins for the rest, in one process. These are development builds on four cores, with the host's load average near 80, run alternately.
Each cell has the leader's busy share of a core, and then the longest wait of a heartbeat in ms. With two threads, Raft's comes first.

| 2,000 nodes | change 1 | again | 1, 2 and 3 | again |
|---|---|---|---|---|
| s for all to join | 21 | 24 | 21 | 23 |
| meanwhile | 45%; 343 | 47%; 654 | 34 + 20%; 288 | 32 + 23%; 377 |
| at rest | 12%; 11 | 14%; 41 | 6 + 7%; 107 | 5 + 9%; 20 |
| all hear of one join, in 0.1 to 0.4 s | 53%; 55 | 56%; 60 | 8 + 51%; 289 | 25 + 36%; 94 |
| 5% fall silent, and all know in 6 s | 16%; 98 | 17%; 139 | 10 + 13%; 339 | 9 + 14%; 167 |

No live node was evicted, and the leader never changed. I did not run the build before change 1.

**I expected the second thread to shorten a heartbeat's wait, and it did not.** The wait comes from the news that is written to every node, which moved with the heartbeats. The four cores were also shared with the stand-ins.
The total is no lower either. What it buys is that Raft, and so saving and the leadership, no longer queue behind 2,000 writes.

In one run with 5,000, the joins took 95 s and the leader changed once during them, for a reason that I did not find. The voter that had the sockets was 9 + 19% busy at rest.
A heartbeat waited up to 2.2 s during the joins, and 2.9 s as 5% fell silent, which all knew after 7.5 s. None was wrongly evicted, but such a wait outlasts a lease.

## On paper

A heartbeat cost about 0.06 ms here, over loopback. Between the one-core machines of the real run, whose tunnels used the same core, it cost up to 0.3 ms.

| nodes | heartbeats a second | of a core, at 0.06 ms | at 0.3 ms | one change told to all, at half a heartbeat each | a joiner's roster |
|---|---|---|---|---|---|
| 2,000 | 1,200 | 7% | 36% | 0.06 to 0.3 s | 200 kB |
| 5,000 | 3,000 | 18% | 90% | 0.15 to 0.75 s | 500 kB |

So at 2,000 a one-core voter of that kind is near half busy at rest, and over it in an outage. With two cores it is under. Only real machines can settle this.
5,000 need voters of four cores, with two or three threads for heartbeats. That is one number in `start_beat_thread`, and the detector's lock is held too briefly to need sharding.
They also need joiners to fetch the roster from other members: booting them all has the leader send 1.25 GB. Neither is built.

## A slow leader

A leader that runs for a tenth of the time keeps its leadership, as its stalls are shorter than an election timeout. Every saved job then waits for it several times.

| sign of slowness | verdict |
|---|---|
| The time that commits take | It cannot tell a slow leader from slow followers or large values. |
| The round trip of each voter's heartbeats to the leader | It would see a slow link too. But a round of 500 ms falls into step with a throttle of 100 ms, and at 800 nodes there are two samples in 3 s. |
| **How late each voter's timer fires** | Chosen. The detector already has one, and its period is now random, for the same reason. |

The leader hands over once its mean has been over 15 ms for 1.5 s, and half of the others are five times as prompt. So on a host that starves them all, nothing moves.
A voter that has been slow counts as slow for a minute, so the lead cannot circle. A leader whose link alone is slow is not found.

Eight nodes save 100 jobs a second, and the leader is stopped for 90 ms of each 100. Times are in ms, from 4 or 5 s after that began, on a busy host. 0.5.0 is a release build.

| | job p50; p99 before | p50; p99 then | jobs over five times the healthy p99 |
|---|---|---|---|
| 0.5.0 | 38; 74 | 324; 571 | 32.5% |
| now | 35; 93 | 69; 187 | none |
| again | 67; 140 | 73; 256 | none |

The slow node still got tasks in those runs.

## A snapshot's chunks

A chunk was given 120 s, but `TCP_USER_TIMEOUT` also ends a connection whose peer's window stays shut. A plain socket with a peer that did not read failed after 10.4 s.
So a disk that stalled for that long over one chunk began the whole copy again.

Lifting the timeout for a snapshot would leave a dead peer's connection to the 120 s. Instead the receiver asks for each chunk, and reads it while it stores the last. That costs a round trip for each MiB.
A test stalls the disk for 12 s.
