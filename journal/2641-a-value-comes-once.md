# A value comes once, and holds up no other client

Subject: Scale

**Problem.** On 65 nodes, 116 copies of each table were received, or about two for each node that used it. A client with no table waited seconds beside them.

## Where the copies came from

That figure was of all bytes that a node read, so I first counted the pieces apart. I expected them to be repeats. On eight nodes none was: each had exactly 68 MB of pieces, of four tables of 17.

| cause | seen in | mend |
|---|---|---|
| A client's gateway relayed the whole table. A client opened a shortcut only after 16 tasks, and a channel keeps its path while much is on its way | Every run: one more copy of most tables | A value of 4 MiB opens a shortcut, and the client lets the channel run dry after 0.5 s |
| Links that 4 MiB of pieces had filled were taken for cut. Their channels took detours, and sent their windows again | 888 detours on 65 nodes | Pacing, below. There were then 13 |
| A node that stalled was sent the value from its start | The code | It says how much it has |
| A copy was thrown away if its tasks were given up as it came, and a later task asked again | The code | It is kept, and a later task waits for the rest |
| The source had all copies dropped ten minutes after the last node had asked, however much they were used | The code | A copy in use does not age |

A node lends a client's ref in its own name, so the nodes of a job's children asked the first node, and waited until that had it all. It now refers them to the client's tree while it is still receiving.

## Pacing

A node kept 4 MiB queued for each peer, which at 55 Mbit/s is 0.6 s for every other client's messages to that peer. The first value in the queue also had the link to itself.

| option | verdict |
|---|---|
| A second channel for pieces | It would share the connection, and the network's queue. Not built. |
| A small fixed window | It would cap a fast link, and a far one. Not built. |
| **A window that doubles while a piece takes at most 10 ms longer than the quickest, and else halves** | Chosen. It is from 320 KiB to 4 MiB, and values take turns. |

A channel acknowledges less than 256 KiB only at its next tick, which sets the least window.

## Measured

Development builds on four cores of a busy host, one run each. Four clients have 17 MB each, links have 55 Mbit/s, and a fifth client has no table. These builds also have [the bound on waiting tasks](2642-a-bound-on-waiting-tasks.md), so the times are not of pacing alone.

| 65 nodes | nodes for a client | copies of a table | the fifth client's job p50; slowest, ms |
|---|---|---|---|
| before, beside a compiler | 60 | 86 | 595; 8,424 |
| all but the shortcut | 30 | 44 | 22; 244 |
| and cells | 8 | 9 | 7; 271 |
| and the shortcut, two runs | 8 | 8 | 6; 102, and 7; 92 |

In the second row seven nodes or more had repeats, of a few percent in all. In the later runs whose pieces I counted, none had. Nor had any of twelve nodes when two were killed and two cut off during three transfers.
100 MB reached four nodes on loopback in a median of 0.50 and 0.49 s before, and 0.49 and 0.43 s after.

**The shortcut's gain in time is not shown.** The tables' own slowest job took 6.4 s without it and 8.7 and 10.4 s with it, in those runs. On 24 nodes at 400 Mbit/s, three alternate pairs gave 4.6, 3.8 and 4.5 s without, and 3.7, 3.9 and 4.4 s with.
It stays, as gateways relayed 9 MB in place of 68, and many clients share the few that a cluster file lists.

**A wrong guess.** I first took the shortcut to be merely late, and built only the lull. Gateways still relayed every byte, as no shortcut had been asked for.

**Left.** A large result is still queued whole, and holds up its channel. A node that runs only a job's parent still receives the table if it is the first to ask.

**Tests.** `crates/sim/src/scenes/copies.rs`, `crates/runtime/src/objects/pacing.rs`. The shortcut has none.
