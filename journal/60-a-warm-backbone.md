# A warm backbone

Subject: Links and clients

## The problem

A session's work lands on random nodes, and each must hear from the session through its gateway before the task starts.
On 800 nodes (one host, 60 sessions, `benchmarks/scaling.py`) a gateway held **855 links** against a median of 30. Nearly
every step there begins with a new TCP and TLS connection, and a large overlay network can take seconds over the first
packet on an idle path, while a node is suspected after 3 s.

## Options

Only the last was built. The figure above is from the parent of e604472.

| option | why not |
|---|---|
| A gateway dials every node when a session connects | 60 gateways make 48,000 links, and the first steps race the dialling. |
| Answer along the marker's own path, which was just used | Three or four hops, routes in every packet, and any ancestor's death breaks it. |
| Relay through the voters, which everyone already reaches | They are the busiest nodes, and their load would grow with the sessions. |
| **About √n groups. A node links to its own group, and to one contact in each other** | Chosen. Any two nodes are two warm hops apart. |

The first hop is not a detour, so the contact mends its own half of the way, and only one group ever dials a dead node.
Group counts are powers of two: each hop then matches more bits of the id, and nodes that disagree cannot make a loop.

| 800 nodes, one run each | before | after |
|---|---|---|
| most links on a node, under load | 855 | 106 |
| median links, under load; at rest | 30; 0 | 74; 71 |
| MiB a node: median at rest; most under load | 20.1; 175 | 23.2; 81 |
| mean CPU a node at rest, ms a second | 2.9 | 2.9 |
| `into` p50 and p99, ms | 68, 152 | 71, 221 |

**It did not make steps faster here**, and the host's load average was about 45 for the first run and 88 during the second. On
loopback a handshake is 0.5 ms and an extra hop costs as much. It is kept for the bound on links. The gain on cold paths is
argued and not measured, since no more than 50 real machines could be had, and it begins at 65.

It has a price too. When 20 nodes froze, jobs that had no task on them saw a p99 of 624 ms for one second, which fits the
600 ms that it takes to give up a contact.

## Guests that all moved

A guest changed its gateway whenever any node had been silent for 1.5 s. At this size one frozen node would move nearly every
client, and each then pings all its peers. This was found by reading. A guest now moves only for a node that it watches, or if
at least one node is silent for every eight that it hears.
