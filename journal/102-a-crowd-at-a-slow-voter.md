# A crowd at a slow voter

Subject: Membership and draining

## The problem

Before asking for 800 machines I put 800 nodes on 62, with a one-core machine for each voter and real tunnels between them. Two clusters started at
once, as the comparison of the builds needs. **After 10 s they had 272 and 295 members, and those did not change for two and a half minutes.** The leader's machine
was 100% busy. The rest joined within 20 s of one cluster's end. On one host 800 join in 13 to 21 s, so [17](17-join-storm.md) had looked settled.

Later in that run a live node was evicted, 13 s after the leader was killed. It was among the first to join, so very likely the new voter.

## Causes

These come from reading the code against the logs. Nothing was profiled, and the fixes went in together (54d90f2), so their shares are unknown.

| what | change |
|---|---|
| A joiner gave up on the leader after 5 s, and a heartbeat link after 2.5 s, with the handshake under way. The listener shares its time among all, so past some crowd every one is late, and each comes straight back. | Only reaching the port has the short limit, as giving up there wastes nothing. A handshake gets its 10 s. |
| A joiner whose first contact was the leader asked it twice at once. Its pause never grew past 2 s. | One call to an address at a time. The pause doubles after each timeout, to 32 s. |
| The leader pushed news at 4,000 writes a second, which was chosen on loopback. Here a write costs some 0.2 ms, by estimate. | 1,000 a second. Answers to beats carry the news too. |
| Every node dials a new voter at the same moment, and beats it every few ms until it has caught up. | A node that holds its lease spreads that over 3 ms for each member. |
| At 62 nodes the voters were 12 points busier than the rest, for 250 beats a second. At 800 that is most of a core. | Beats slow from two a second at 400 nodes to one at 800. A stall of 2 s can then be a death, where it took 2.5. |

| 800 nodes on 62 machines | before | after |
|---|---|---|
| two clusters join | stuck for 160 s | 99% in 20 s, all in 30 |
| a voter's machine with one cluster, busy | 49 to 56% | 27 to 32% |
| live nodes evicted | 1 | 0 |

On 800 real machines two clusters joined in 13 s.

## Options that were not built

| option | why not |
|---|---|
| A limit on handshakes at the listener, served in order | A caller with no credential could then hold the places. And a queue with deadlines serves those who are about to leave. |
| A heartbeat's limit that grows after each timeout | After a long cut, TCP's own backing off would keep a node away for longer than the voters wait. |
| Voters take no tasks in a large cluster | Nodes and clients would have to know the voters. I judged a voter at 30% to be one more slow machine. **That was too hopeful:** on the 800 they were 50 to 70% busy at the story's load, and [the first to give way](104-eight-hundred-machines.md). It was [built later](110-sparing-the-voters.md). |
