# A joiner waits in one line

Subject: Membership and draining

**Problem.** [Joiners queued at the leader](2601-joiners-wait-behind-members.md), but that had been measured only with stand-ins that skip the joiner's own code and most handshakes.
`crates/control/src/storm.rs` runs each node's real listener and control thread. Five voters are processes that share one core, so each is about as slow as a real one-core machine. With 2,000 joiners the join did not end in 150 s, and each joiner opened 56 to 77 connections.

## What a join costs

| cost | the least | before | now |
|---|---|---|---|
| Handshakes at the voters | 5, and 1 at the leader | Also one at each listed contact, and more after each timeout | 6, or 7 if the first contact does not lead. Under a crowd a few more |
| The whole roster, about 115 bytes a node | One copy, from anybody | From the leader: quadratic | From a member |
| Each change | Once to each member | Once, with the next heartbeat's answer, in a write of its own. Below 1,667 nodes also pushed by the leader | Once, in the answer's write |
| A member's work for one piece of news | The changes | Three passes over the roster | The changes |
| The log | One entry | One. Raft already syncs those that wait together | The same |

Handshakes were over half of the voters' CPU, at about 1 ms each in a development build.

## Changes

1. **A listener tells a joiner that it waits,** by a zero byte before TLS's first answer. Before, a joiner could not tell a busy voter from a frozen one. So it called the next contact after 0.1 s, was turned away after 5 s, and was shed if 1,024 others had come since. The line now has 4,096 places of its own, and no time limit.
2. **A joiner waits at one node.** Once it is told so it calls no other, and leaves any second line. While a handshake is under way, contact *n* is put off by up to *n* seconds. The price is 1 s more for a node whose first contact is frozen.
3. **In a crowd, the leader names a member to copy the roster from,** and then sends what has changed since. If that member is silent for 1 s, the leader sends all. A lone joiner, and a cluster of under 64, skip this.
4. **In a crowd the leader pushes no news.** Heartbeats bring it within a third of a second.
5. A member keeps its count of nodes and slots as it merges.

## Figures

Development builds, one run each, on four cores of a busy host. The voters have one core, and the joiners three. The stores are in memory. One node is frozen when a quarter have joined.

| nodes | build | all join in | connections a joiner | CPU of the leader; a follower | MB written by the leader; a follower | live nodes evicted | the frozen one is evicted after |
|---|---|---|---|---|---|---|---|
| 1,000 | before | 17.1 s | 13.8 | 5.4; 2.9 s | 103; 21 | 0 | 3.2 s |
| 1,000 | all | 11.8 s | 8.8 | 3.2; 2.1 s | 26; 25 | 0 | 3.0 s |
| 2,000 | before, with two cores for the joiners, and stores on disk | not in 75 s | | | | | |
| 2,000 | 1, 3, 4 and half of 2, with two cores | not in 75 s; about 1,400 | | | | | |
| 2,000 | all, where a crowd meant that all 16 places were taken | 35.8 s | 11.7 | 9.8; 5.6 s | 207; 80 | 21 | 2.9 s |
| 2,000 | all, where a crowd is over four joiners | 49.9 s | 13.3 | 11.6; 8.2 s | 91; 88 | 0 | 2.7 s |

The connections include the leader's knock at the joiner's port and the copy. The bytes show change 3 by itself, and the connections 1 and 2. Changes 4 and 5 were not measured apart.

**The runs of 2,000 measure the harness too.** In the faster one 1,500 had joined after 13 s, and from then on the joiners' three cores were full. I put the 21 evictions down to that, but did not trace them.
The two runs of 150 s that are named above were worse for reasons of my own: the joiners synced files on a shared disk, and one ran beside a compiler.

With 245 real nodes and voters that share a core with 60 busy loops, none was evicted and the leader stayed. They had still not all joined after 70 s: such a voter has 1.5% of a core, and the heartbeats alone need more.

**Wrong guess.** I expected the roster's bytes to be the limit, and planned to cache and compress them. On loopback they are small beside the handshakes.

## Not built

| option | why not |
|---|---|
| A joiner picks its first contact by lot | The leader shakes every hand anyway, and most joiners would need one more |
| Turn a joiner away with a time to come back | It costs a second connection, and the time is a guess |
| Keep the joining connection for heartbeats | It saves one handshake in six. The leader needs its closing to learn of the lease |
| Resume TLS sessions at other voters | It would save both signatures' checks, but needs a ticket key that all nodes share |

## What stands in the way

**Heartbeats.** On 476 real one-core machines, a resting voter that heard 480 a second was 26 to 40% busy, three quarters of it in the kernel. 2,000 nodes send 1,200, which by proportion is 65% or more. So voters of one such core cannot be under half busy at that size.

A lease needs only three voters in 2.5 s. While all five answer, a round of 3.3 s would do, and would halve the cost. But each voter would then see more silence than it now suspects, and the loss of two would lapse every lease until the nodes sped up. That was not built.
