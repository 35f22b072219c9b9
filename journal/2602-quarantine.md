# Quarantine

Subject: Membership and draining

**Problem.** A zone's uplink was down for 4 s in every 8. Its eight nodes were evicted and came back each time, took new tasks cold, and lost those too.

| 24 nodes on one busy host, six flaps, one run each | before | with quarantine |
|---|---|---|
| restarts in that zone | 48 | 16 |
| new processes | 306 | 98 |
| job p99 from the third flap; the slowest | 835; 1,066 ms | 291; 343 ms |
| job p99 before the first flap | 576 ms | 190 ms |
| whole again, after the load | 0.2 s | 5.6 s |

The two runs differed as much in p99 before any flap, so trust the counts and not the times.

| option | verdict |
|---|---|
| Refuse the name for a time that doubles | It would come back at a chance moment, and be lost again, only less often. Not built. |
| Admit it, and give it no work | That would cover voters too, but every part that picks a node would need the new state, and the node would still restart at each flap. Not built. |
| **Keep it at the leader's door until it has answered for 5 s with no gap** | Chosen. A link that is never up for that long never gets in. The time doubles for one that is, up to 40 s. |

The count of flaps is in the store, so it outlasts a leader and `status` can show it. Whether a life was brief is the leader's judgement, which goes in the eviction's entry.

A node that joins again by itself keeps its pid. So a new pid means that an operator has restarted it, and that ends the quarantine with no new command. In a container the pid may be the same, and the node then waits.

**A voter is never kept out,** as a majority may need it. One that flaps loses its vote at once if a spare node can take it. In a cluster whose nodes all vote, nothing is quarantined.

## A bug on the way

The test killed a node in quarantine and started it again. The new process joined at once, which ended the name's quarantine, and so let the dead process's request through. That replaced the live node.
A request that has waited is now dropped if another life of its name has joined meanwhile.
