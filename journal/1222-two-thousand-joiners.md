# Two thousand joiners

Subject: Scale

**Problem.** 2,000 nodes were started in the same second on 500 machines, with five voters of one core. 161 were members after 5 s. Then 95 of those were evicted, and the cluster stood at 66 for over two minutes.
Every voter's machine was full until the run ended, and clients' connections were reset.

**Cause.** This is from reading the code against the logs. A listener ends its oldest handshake once it has 1,024. [Joiners back off](102-a-crowd-at-a-slow-voter.md) after a timeout, but after that reset they came back within 2 s, to each of five voters.
So with more than 1,024 of them almost no handshake finished, a heartbeat's included. 800 nodes could never show it. Nor did 2,000 that shared a few cores, as they start slowly.

| option | verdict |
|---|---|
| Allow more handshakes | They would all time out instead, and the limit guards against callers with no credential. Not built. |
| Turn the newest away | Such a caller could then hold every place. Not built. |
| Back off after any failure | A small cluster would take up to 32 s to find a voter that had restarted. Not built. |
| **Leave an address alone when it has ended a slow handshake** | Chosen. |

The pause is random, up to 1 s, then 8, then 32. It is for the address and not the contact, as every contact leads to the leader.

| members, s after the start | 20 | 60 | 100 | 140 | 176 |
|---|---|---|---|---|---|
| before | 66 | 66 | 66 | 66 | about 90 |
| after | 427 | 1,238 | 1,504 | 1,882 | 2,000 |

That is one run each, on different machines.

## What is left

**Voters of one core do not hold 2,000 nodes.** The leader was full, and handed over three times in 70 s because it was slow. Joins stood still twice, for about 15 s.
Load began at 100 s. From 120 s the voters could not hear each other, and at 158 s they evicted 225 live nodes, and then one of themselves.

Votes then moved, and each new voter got 2,000 handshakes. One-core machines that were given a vote were full for over 10 s, and lost it again. The cluster settled once three votes had come to machines of four cores.
**So it is not shown that it would settle with none.** The likely cures are to keep members' handshakes ahead of joiners', and to move no vote while all the voters are slow.

**Tests.** A unit test in `crates/control/src/member/join.rs` covers when a joiner pauses. No test on one host makes the storm.
