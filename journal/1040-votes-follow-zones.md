# Votes follow zones

Subject: Membership and draining

## The problem

The voters were the five longest-lived nodes. Zones boot one after the other, so the first had every vote, and its loss ended all saving, joining and evicting.
A script with 18 nodes in three zones showed it. A second script showed that a rolling restart of 12 nodes moved a vote 12 times: the longest-lived node is the next to be restarted.

## Where the zone is kept

| option | verdict |
|---|---|
| A command and a table of their own, beside `Member` | Every runtime needs the zone with the member, so both would have to travel and be merged in step. |
| In the low bits of a peer's id | The backbone groups by those, and a detour needs other zones. |
| **A field of `Member`, stored as the old fields and a list that can grow** | Chosen. The old `Join` entry stays as `PlainJoin`. The next field costs one variant. |

## Moving a vote

Choosing by zone when a place is vacant is not enough. The first zone fills all five before another exists, and an outage leaves 3 and 2 for good.

I first sketched a swap with a state of its own: choose, copy, replace, and undo if anything fails. It was not needed. The leader already keeps a voter that is draining until a successor has caught up.
So a voter whose zone has two more votes than some zone with a spare node is simply called unfit. That is worked out afresh at each look, so a new leader carries on, and a swap whose target dies is dropped.
No swap begins while any voter is down or behind. The leader's own vote never moves.

A node that has got stuck before comes last for a vacancy, where speed matters. For a swap the zone comes first, or the vote would go round inside the crowded zone for ever.

The voters of a lost zone are still replaced after 1.5 s. Waiting for the zone would save two copies of the store, but leaves three voters, with no further loss allowed.

`up` waits for the spread. While the voters change, `status` lists the old and the new together, so it can show six.

## A rolling restart

| a vacant vote goes to | moves in 12 drains | verdict |
|---|---|---|
| The longest-lived node | 12 | As it was. |
| The youngest node | 6, on paper | It prefers a node that keeps crashing, and the newest of an autoscaler's. |
| Nobody: a drained voter keeps its vote for a while | 0, on paper | Nothing says that it will come back, and the group is one short meanwhile. |
| **The node that was last stopped on purpose and came back, or else the longest-lived** | 6 | Chosen. A second round is no worse. |

A rolling restart by `kill -9` that leaves each voter down for over 1.5 s still chases the vote.
Two recovery tests had used the chase to move all five votes. They now stop the four nodes before starting any again, and assert the same.

## Retries, backups and successors

When one node of a zone is lost or silent, an owner cannot yet know of the others. So the task remembers the zone, and its next attempt goes to the least loaded neighbour outside it.
Only with no such neighbour does it look at every node, as a client may have a whole zone's tasks to place in one turn. If every zone has failed it, it goes anywhere.
This adds nothing to a task that meets no fault. A crash or a timeout on a live node says nothing of the zone, and avoids only the node.

The price: after the loss of a single machine, its tasks go to nodes that may have no worker for them. I did not measure the rule's gain alone. A scene shows where the attempts go.

A lost owner's saved jobs go to other zones too. Entries of older formats have no zones, so they apply as they did.

## Figures

A development build on four cores, with the host's load average at 60 to 100. `benchmarks/zone_cut.py` detaches the leader's zone from a bridge. The client's gateway is in that zone.
This kernel has no `netem`, so no delay was added. Times are the slowest, in ms, of the jobs that were due in each span after the cut began.

| nodes | jobs | -1 to 2 s: plain; `submit` | 2 to 5 s: plain; saved | from 5 s: plain; saved | after it ends: plain; saved | s until whole and spread |
|---|---|---|---|---|---|---|
| 18 | 1,822 | 1,189; 2,810 | 113; 209 | 62; 156 | 107; 45 | 0.5 |
| 18 | 1,746 | 1,344; 3,002 | 281; 13 | 11; 21 | 135; 276 | 0.6 |
| 75 | 1,131 | 1,637; 3,010 | 17; 49 | 8; 17 | 796; 807 | 2.1 |

No job failed or was wrong. With the zone killed the slowest `submit` took 1.1 s, and with it frozen 1.4 s. In those two runs the client's gateway was not chosen.
The load was light. What a lost zone costs at full load on 1,000 machines is not known.

The simulation has seeds from 4,000,000,000 in which a zone is killed, frozen, or cut off while its nodes still reach each other. Other seeds draw no new random number, so they run as before.
Of 8,000 fresh seeds from 4,100,000,000, with 3,812 such faults, none broke a promise.
