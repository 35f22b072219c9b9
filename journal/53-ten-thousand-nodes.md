# What gives way first at 10,000 nodes

Subject: Scale

## The problem

One host runs about 1,000 real nodes. The guess from those was that heartbeats would fill a voter's one control thread at about 10,000.
That was wrong: **the first thing to give way is many nodes joining at once.**

## The runtime and the sessions

`hopstep-sim fleet N` runs the real runtimes, agents and 60 session engines, with the simulation's models around them. Each node gets about
50 tasks a second for 2 s, in jobs of about 17, from one client for every 16 nodes. Each engineer has one job, and does `into` and `follow`. After 1 s,
5% of the nodes are killed. Every answer was right. One run each, at 2ce0076; the times are from a busy host.

| nodes | 8 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| tasks | 1,803 | 10,758 | 102,774 | 1,002,525 |
| messages a task | 2.59 | 3.11 | 3.09 | 3.06 |
| debug messages for an engineer's job | 87 | 159 | 174 | 231 |
| peers of a node, guests too: median; most | 45; 49 | 29; 45 | 21; 38 | 21; 49 |
| peers of a session: median; most | 5; 9 | 8; 75 | 7; 100 | 7; 133 |
| KiB a peer at rest | 21 | 28 | 217 | 2,007 |
| µs to hear of a join and place a task, before b9e3c55 | 1.2 | 3.7 | 52 | 341 |
| the same, after | 1.2 | 3.1 | 2.8 | 4.8 |
| µs to hear of the loss of 5% | 4 | 13 | 53 | 730 |
| s from that loss until all had ended; tasks run again | 3.2; 6.0% | 3.2; 6.2% | 3.2; 5.9% | 3.2; 6.0% |

Nothing per task grows. An engineer's job costs more as it spreads over more nodes, up to its own size. Memory grows by 200 bytes for each
member, and a real node keeps two more lists of them, which are not in this figure.

One cost did grow: any join, loss or silence anywhere made every runtime sort all nodes again. It now does so only if the node that changed ranks among
its neighbours. Reading found another, which Kestrel does not meet: a task of more than one CPU looked at every node. It now tries its idle
neighbours first, and still looks at all when they are busy.

## The control group

It cannot run in simulated time, as it is Raft on tokio and a disk. So `crates/control/src/crowd.rs` runs five real voters in real time, and stand-ins that
speak the nodes' side of joins and heartbeats. Up to 9,000 reach the leader by TCP and TLS, and all other links are in memory. At 1,000 its leader is 9%
busy at rest, as that of 1,000 real nodes was. One run each, on 12 quiet cores but for the last column.

| nodes | 100 | 1,000 | 5,000, before ced8702 | 5,000 | 8,000 | 10,000, busy host |
|---|---|---|---|---|---|---|
| s for all to join, 64 at a time | 0.1 | 1.3 | 24 | 20 | 42 | 75 |
| the leader's thread at rest | 2% | 9% | 33% | 31% | 42% | 35% |
| s until all know of one more | 0.01 | 0.02 | 0.29 | 0.16 | 0.28 | 0.64 |
| s from the silence of 5% until all know | 3.5 | 3.3 | 4.1 | 3.8 | 4.6 | 7.1 |
| the longest wait of a heartbeat then, ms | 0 | 30 | 393 | 172 | 474 | 7,113 |
| live nodes evicted | 0 | 0 | 0 | 0 | 0 | 0 |

The last column is the best of four tries at 10,000. With the load average near 60, and before ced8702, the leader lost its place during the joins. On the quiet cores that code had not
admitted all in the 73 s allowed. After ced8702, at a load average of 80 to 130, the joins did not end in 400 s.

In order, these give way:

1. **Joining at once.** Each joiner is sent the whole roster, every node is told of every other, and each commit writes the roster whole. That is
   quadratic: 1.3 s at 1,000 and 42 s at 8,000, with the leader over 90% busy. A minute is passed at 9,000 to 10,000, and a leader with less than a core may
   never catch up. Nodes could get the roster from each other. That was not built.
2. **News of a loss within 5 s.** It takes 3 s of silence and then a write to each node: 4.6 s at 8,000. By extrapolation it passes 5 s near 10,000. Sessions
   do not wait for it, as they watch their own machines, but retries do.
3. **Heartbeats**, by extrapolation, at about 20,000.

Finding a node's news looked at every record, on every voter, for every node that was behind. ced8702 keeps the last 1,024 changes, which at 5,000
about halved the time for one join, and the heartbeats' longest wait. I had expected it to cure the joins too, and it took off a sixth.

## Not measured

The `net` crate is in neither run. By its formula a node keeps about 200 links warm at 10,000. An attach, a catch and a listing send a message to every node.
Stand-ins wait for ever where a real node would dial again after 2.5 s, so a starved leader would fare worse than here. No saved jobs ran.
