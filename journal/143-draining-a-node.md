# Draining a node

Subject: Membership and draining

Stopping a node killed its tasks. So an upgrade failed those with no retries, and ran the rest twice.

| option | verdict |
|---|---|
| The node bounces each task that it is sent | Every owner learns by a wasted hop, and a task that names the node comes straight back. |
| The node tells its peers | It has no channel to most of a large cluster, and a newcomer would not hear. |
| **The control group records it, as a member with no slots** | Chosen. The members already reach every owner. It needs a majority, and `--drain-for` bounds the wait for one. |

The node hands on its queue, its clients, its seat and its leadership, and leaves when it runs and owns nothing. It waits for a paused
task, as ending that would cost an engineer the stop, and tells the session.

## Measured

Four local nodes of two slots, on a shared host with a load average of 80 on 32 cores. `hopstep bench --rate 500 --sessions 0` ran for
30 s, while each node in turn was drained and started again, the client's gateway among them.

| | |
|---|---|
| `hopstep drain` returned after | 1.15 s |
| jobs, all with right answers | 914 |
| job p50, p99 and worst | 26, 106 and 194 ms |

`tests/cluster/test_drain.py` counts each task's runs through such a restart. **The simulation has no drains**, so a drain that meets
another fault has not been explored.
