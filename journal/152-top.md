# top

Subject: Operating and security

## The problem

When one team's batch slowed everybody, nothing said whose it was. The metrics are off by default, have no users or functions, and need a
server to sum them. The aim was an answer within a second at 800 nodes, for under 1% of the cluster.

## Options

| option | verdict |
|---|---|
| Nodes put their counts on heartbeats | The five voters would take 800 tables a second, whether or not anybody looks. Not built. |
| Count only while a `top` is open | Free when unused, but the first screen would be empty, and so would `--json` after an incident. Not built. |
| **Always count, and ask every node** | Chosen. |

Times go into a histogram of eight buckets to the octave, which keeps only those in use. The usual libraries keep dense arrays of hundreds
to thousands of counters, and each node sends two for each function. The worker measures a task's time, as the node cannot see when an
offer starts. Time from arrival would have shown a flood's queue as every function being slow, so the two are apart.

Of a flood of 20,000 tasks on three nodes, 425 were on the nodes, and the rest waited in their client. So busy clients are asked in a second round.

## Cost

On one 32-core host at a load of 50 to 80. A task pays 56 ns on its node (a release build's loop over `Tally::record`), a look-up of its
function's name, and two clock reads of 82 ns together in its worker. That is under 0.1% of a short Kestrel task, and about 1% of an empty one.

The rest is a development build with ten functions. CPU is that of each node's main thread, in two alternated runs of 12 s.

| nodes | `top --json`, start to exit, 7 runs | a node's CPU, ms a second, median: without; with | the busiest node: without; with |
|---|---|---|---|
| 32 | 0.07 to 0.10 s | 0.8, 0.9; 1.5, 1.4 | 3.5, 3.4; 5.2, 5.2 |
| 160 | 0.05 to 0.11 s | 0.8, 1.3; 2.0, 1.5 | 3.2, 4.6; 7.8, 7.7 |

So a live view costs a node about 0.07% of a core. The gateway relays every answer, and in proportion would spend about 2% of a core at 800
nodes. That size was not run. If it matters, the backbone's nodes can each sum their neighbours' answers.
