# Links that feed on load

Subject: Links and clients

A link costs a handshake of a few milliseconds, keep-alives, and the packets that its traffic no longer shares with others. Three rules opened
links *because* a node was busy. None showed on one host, where packets are cheap, or in the simulation, which has no links.

## A gateway that dials everyone

An attach asks every node. Its packets take [the backbone](60-a-warm-backbone.md), but the gateway dialled the node itself if its link to the
contact was missing or stalled. A restarted node had no backbone for 3 s, and a busy one sees all its links stall. With 800 nodes on 62 machines one gateway ended
with 1,261 links. Another was stuck for 30 s, lost its channels, and a task that was paused on it was reported lost.

Now the first backbone is built at once, any sound link into the target's group stands in for the contact, and links by choice have an allowance of 32 and
then 8 a second (5a1a9b4). Past that a packet waits on the stalled link. I first meant to let packets ride on a stand-in that was still being dialled; where new paths are
slow, each would then have waited 0.6 s in turn. Nodes that had only answered the question also stopped pinging the session every 3 s (1b03147).

| one run each, through the outages | before | after |
|---|---|---|
| most links on a node | 1,261 | 171 |
| detours | 5,015 | 879 |
| rules broken; the long pause | one, 9 times; failed | none; held |

## Bounces that go to strangers

A task that queues is [bounced](09-pushing-or-stealing.md) with the name of an idle node, which is a neighbour of the *executor*. The owner followed
it, so in time it used its neighbours' neighbours: 16 times 16. At 62 machines I saw 61 links a node under load and thought nothing of it, since
there were no more to have. At 800 there were 300 to 400.

| option | verdict |
|---|---|
| Neighbours in cliques, so that the two sets are the same | Work would never leave a clique, and one job could use only 17 nodes. |
| Never follow a bounce to a stranger | The same limit on a wide fan-out of long tasks. |
| **Take the idlest neighbour in its place, unless all have a queue** (fa50921) | Chosen. |

| 800 machines | before | after |
|---|---|---|
| closed loop, tasks a second | 151,017; 141,738 | 202,574 |
| links on the median node then | 293; 295 | 100 |
| job p99 at 400,000 short tasks a second, ms | 124 | 71 |
| at 600,000 | 1,607 | 113 |
| at 800,000 | 2,209 | 1,397, with 190 links |

The last row shows the rule failing where it matters: near saturation all neighbours have queues. So a node that is busy with many short jobs now never goes to a
stranger (8cd202b). That was tried on 62 machines only, once each way and not alternated. Links fell from 60 to about 30, and saturation stayed at 16,000 tasks a second. With short tasks job p99
went from 442 to 280 ms at 1,000 a second for each machine, and from 99 to 115 ms at 750. It is kept for the links.

## Detours to a node that is only slow

A link with no receipt for 0.6 s is routed round, and the relay is changed every 0.7 s until an echo returns. A random relay has to dial the target. So a slow
voter with 300 peers was dialled by hundreds more, and ended with 722 links. Relays are now taken nine times in ten from those that already have a link to it, and after
3 s a detour probes half as often (57eaa1d). Detours through the outages were 15,025 and 5,424 in the two runs before, and 1,186 after. The bounces were mended in the same build, and
they had made most of those 300 peers, so this change's own share is unknown.
