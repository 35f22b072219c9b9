# Sparing the voters

Subject: Membership and draining

## The problem

On [800 one-core machines](104-eight-hundred-machines.md) the voters were 50 to 70% busy when the others were 23%. Live voters were reported lost to
sessions, and tasks started 4 s late on them. Heartbeats took a third of a core. Voters also ran their share of tasks, relayed, and were the
gateway of every guest that named none, since `cluster.json` tends to list the first nodes.

## Who is spared

Voters and learners are *spared* when 100 nodes are live and they hold at most a twentieth of the slots (a0632d6). That bounds the capacity lost at 5%.
Five equal machines reach that share at 100 nodes, where 62 had already made them 12 points busier than the rest. Larger voters are spared later, and have room until then.

| option | verdict |
|---|---|
| A flag in `Member` | That type is in stored format 1, and a voter changes within one life. |
| A rule of slots alone | Five small voters and one large machine would send every guest to that machine. |
| Each voter turns work away | Every owner would pay a round trip to the voter to learn it. |
| **Every node derives the set from its roster, and tells its guests** | Chosen. |

A spared node is ranked last, and never ruled out. So it still takes a task that names it or fits nowhere else, and relays when the other ways have failed.

A guest that lands on one dials members at random, and listed nodes in turn with them. With listed nodes first, a file of five voters and one other would put every guest on that one.
A redirect by the voter would have stranded a laptop that reaches only the listed addresses. So the guest keeps its link until another answers, waits 200 ms for that at most, and tries
again at pauses that double to 64 s. A node that the user named is kept.

## Fewer heartbeats

| option | beats at a voter, each second, at 800 nodes | verdict |
|---|---|---|
| All five once a second | 800 | As it was. |
| Followers hear less than the leader | 800 at the leader | Leases and evictions need a majority, so two followers must hear as often. And the leader is the busiest. |
| Three fixed voters for each node | 480 | The other two always suspect it, so one cut link is a majority. |
| **All five in turn, evenly spaced over 1.67 s** | 480 | Chosen. Three have always heard within a second, and none suspects a live node. |

Only the last was built. With 800 nodes on six cores of a crowded host, one run of each build:

| | before | after |
|---|---|---|
| a voter at rest, % of a core: the median; the leader's control thread | 5.4; 5.5 | 4.3; 5.1 |
| the leader and ten nodes are frozen, until another node knows of all | 3.1 s | 2.9 s |
| evicted, of 40 nodes that stall for 1.5 s; 1.9 s; 2.3 s | 0; 0; 12 | 0; 0; 33 |

**The last figure is the price.** The bound is still 2 s, but the old beats had random phases, so many nodes could outlast it by luck. With two voters down a lease now has
0.8 s to spare, where it had 1.5. A round of 2 s would leave half a second, and was not tried.

Reading the code showed one more cost. A node that had lost touch with a guest opened a TLS connection to a voter every second, to ask where it was. After an attach, that can be every node.
The question now rides on a heartbeat (a754173). Its share on the 800 is unknown.

Rounds, and the spacing of pushes and dials, now count live nodes, and not [every name that has joined](83-fourth-review.md).

## Together

`benchmarks/scaling.py --nodes 400 --rates 8 --sessions 10 --warmup 4 --seconds 6`, on the same six cores, built without link-time optimisation. The host's load average was 30 to 130.
Four more runs, three of them of the old build, were read too late to count. Only the last run of the new build had a754173.

| | before, two runs | after, three runs |
|---|---|---|
| the median voter at rest, % of a core | 4.8, 5.8 | 3.4, 3.3, 3.9 |
| the same under load | 4.3, 5.2 | 3.1, 3.1, 3.9 |
| the median node under load | 0.62, 0.75 | 0.59, 0.61, 0.73 |
| tasks a second on a voter | 10.9, 9.5 | 0 |
| packets relayed a second by a voter; by the mean node | 60, 59; 4.7 | 0; 4.5 to 4.7 |

I expected 40% off a voter at rest. It was 30% at 400 nodes and 21% at 800, as its other work stays. Between machines a beat costs several times more, so the saving should be nearer 40% there.
In the simulation's `fleet 800` a voter has no peers, and a task takes 3.09 messages, against 3.10.

## On real machines

At 7db76b5, 800 nodes ran on 60 one-core machines, where each voter had one to itself, with 3,200 tasks a second and 60 sessions. A voter's machine was 18 to 20% busy, and 29% through the four outages.
The 800 machines' voters had been 50 to 70% busy, but at twelve times the task rate, so that is not a like comparison. Every check passed. At 545a640 on 120 machines, a voter stayed at
15 to 21% while short tasks took the others from 44 to 98%. [Entry 242](242-figures-of-earlier-builds.md#030-on-120-machines) has that run.

An earlier build, 8cd202b, had played the timetable on 62 machines with no voter spared. Sessions raised job p99 by 2, 1 and 12% there, and `into` had a p99 of 29, 33 and 73 ms.
Against the debugger-free build, job p99 was 8% higher, 1% lower and 5% higher.

## What is left

- This has not run on 800 real machines.
- A voter can still inherit a lost node's saved jobs, as any node can. Heirs are chosen while the log is applied, so another rule would make replicas disagree on an old log.
- An attach or a catch still speaks to every node, and a task that a step lands in stays with a parent that was pinned to a voter.
