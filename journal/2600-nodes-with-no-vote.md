# Nodes with no vote

Subject: Membership and draining

**Problem.** A free vote went to the longest-lived node, which among spot machines is the next to go. On 24 nodes of one host, twelve were spot machines that had started first, and one was switched off and replaced every 2 s.
Three voters went within 4 s, and saving stopped.

| one run each, development build, four cores of a busy host | before | the spot machines have `--no-vote` |
|---|---|---|
| jobs with no result, of 974 | 59 | 0 |
| job p99 | 72 s | 0.67 s |

The aim of 250 ms is not shown: that run's p99 was 0.23 s before any machine went, as its tasks sleep.

## What else took any node for a possible voter

The number of voters, and whether the group is complete. A drain's count of the nodes that stay. A draining voter's wait for a successor. A token's wait for three copies, which with one voter and two spot machines would never have ended.
Each now counts only nodes that may vote. A lost spot machine is not expected back, or the last voter could not be drained until a hundred names had been forgotten.

## A voter that comes back with the option

| option | verdict |
|---|---|
| Refuse to start | After a full stop the majority may need its store. Not built. |
| Drop its vote at once | The group would shrink, and confirm results on fewer disks. Not built. |
| **Treat it as a voter that is draining** | Chosen. It votes until a successor has caught up, and `status` says so meanwhile. |

## Who keeps actors' names

The oldest node keeps the names and owns the detached actors, and the next two keep their wills. After one rolling restart of the lasting nodes, all three would be spot machines, which go together.

That design rests on one fact: the first in line changes only when its life ends, and its heir has been a deputy. The options were only reasoned.

| option | verdict |
|---|---|
| Sort spot machines last | My first plan. While an only voter restarts, a spot machine inherits the actors, and is then displaced alive. Deputies follow one owner only. |
| Leave them out | With one voter there is no deputy, and during its restart no registrar, so `get_actor` would wrongly find nothing. |
| Decide at each join | Two spot deputies can die with no later join. |
| **Leave them out, but promote one to the end of the line while it has fewer than three** | Chosen. The store decides, so every node has the same order. |

## Who inherits saved jobs

A lost owner's jobs already avoided its zone, whose other nodes may be dead and not yet evicted. A lost spot machine's jobs avoid other spot machines for the same reason.
Where the only lasting nodes are five dedicated voters, they then own those jobs. That load was not measured.
