# Joiners wait behind members

Subject: Membership and draining

**Problem.** [Two thousand joiners](1222-two-thousand-joiners.md) got 226 live nodes evicted. On one host, five voters share a core with busy loops, and 245 nodes call at once. With 60 loops, that gave 25 evictions in an earlier build, and 7 just before this change.

## Causes

These are from reading the code. A voter's clock already ran slow when its heartbeat thread did, so a node with an open connection was safe. But:

1. A node hung up on a voter that took over 2.5 s, and dialled again. Its handshake then waited among the joiners', on a thread that the clock knew nothing of.
2. A node with no lease called a listed node for news every 2 s. The listed nodes are the voters, so late answers brought a handshake from every member.
3. The leader admitted all who came, and each then dialled five voters.
4. A joiner that the leader kept waiting went on calling its other contacts.

## Changes

| change | for |
|---|---|
| A probe passes through the listener's and Raft's threads. For a node with no connection, each pass counts as one tick of silence | 1 |
| A voter says in its answers that it is swamped. Nodes then wait 12 s for it, and seek no news | 1, 2 |
| A joiner marks its TLS hello. The listener takes such handshakes one at a time, with all its other work between two | 1 |
| The leader has 16 places, or 2 while swamped. A joiner keeps its place until it has a lease, and calls nobody else while it waits | 3, 4 |
| While most voters are swamped, heartbeats take the longest round, and the leader pushes no news | capacity |
| No vote moves for a minute while the leader is swamped and no majority keeps up | the real run, where each new voter got 2,000 handshakes |

None lengthens a lease, and each can only put an eviction off. So an evicted node still holds no lease.

## Figures

One run each, of development builds, on four cores of a host whose load average was 40 to 120. Members are counted from their logs, in steps of 10 s, so within about ten.

| nodes; busy loops | | before | without the longer round | all changes |
|---|---|---|---|---|
| 250; 60 | live nodes evicted | 7 | 0 | 0 |
| | serving after 70 s | 5 | about 22 | about 30 |
| 250; 25 | live nodes evicted | 0 | 0 | 0 |
| | serving after 70 s | about 137 | about 84 | about 150 |
| | the leader | was missing twice | stayed | changed three times |
| 150; 12 | all had joined after | 10 s | 11 s | not run |

**Not all join while the loops run.** 250 nodes at rest take 6 to 8% of a core on each voter, and 60 loops leave it 1.5%. The rest came within about half a minute of the loops' end.

**I expected the queue to cost nothing, and at first it did.** With 25 loops it stalled at 84 nodes, whose heartbeats alone filled the voters, so no joiner got a lease in time. The longer round is the only change whose gain was measured by itself.
The three changes of leader were not traced. No vote moved in any run.

The others have counts in tests. A member's handshake is served before a tenth of 100 joiners that came first. A voter whose listener is blocked evicts a silent node, and not one that was silent for longer but has no connection.

## Not built

| option | why not |
|---|---|
| Add a multiple of a voter's lateness to its patience with every node | A machine that is lost during a crowd would be evicted late, though its open connection shows that it is silent. |
| A token bucket for joins | Its rate would be a guess at the voters' speed. A place that is kept until the lease measures it. |
| Wait on a heartbeat for as long as TCP is acknowledged | A proxy acknowledges what it drops. |
| A node's patience from its last round trip | A lossy link looks like a slow voter, and there a new connection is the cure. |

Nothing here has run on real machines, so 2,000 joiners at voters of one core are still untried.
