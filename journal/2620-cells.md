# Cells

Subject: Scale

**Problem.** A cold process is dear, and placement kept making them. On 65 nodes, a client whose work filled 1.9 of them reached all 65, and 93 copies of each table were received.
Each child went near its *parent*, so three levels and a few bounces led anywhere. [Groups](240-groups-of-neighbours.md), [far nodes](1221-far-neighbours-in-a-full-cluster.md), [the slow start](1150-a-slow-start-for-tables.md)
and [the search for free slots](1060-tasks-that-wait-while-slots-are-free.md) each patched one result of that.

**The rule.** A client's *cell* is the first nodes in its service's ranking that are within their budget, and only as many as its load needs. [2621](2621-placing-by-locality.md) has the design that lost to it.

## The model

`hopstep-sim traffic` runs the real runtime on model machines. Processes share a machine's cores evenly, a fork takes 15 ms, and a service's first process imports its libraries. Large values take time on links.
Messages cost no CPU there, so it cannot judge short tasks. A job is a root, three legs and twelve leaves. With the old placement it showed the same faults as real processes do, though smaller: 32 copies of a table on 65 nodes.

## Why the first trial failed

An earlier trial ranked the nodes by a hash of the client and took a fixed number. It cured the tables, and had a job p99 of 69 s at 55% load. The model repeats that, and each part can be put back alone.
These are 105 nodes and 16 clients at 55%, with leaves of 60 ms. Each entry has three seeds, and p99 is the mean of the 5 s spans from 10 s on.

| design | job p99, ms | forks | median reach |
|---|---|---|---|
| neighbours, as before | 557; 478; 592 | 1,229; 1,185; 1,765 | 35; 35; 69 |
| the trial: 12 nodes by hash | **14,636; 16,504; 21,010** | 892; 1,007; 1,109 | 12 |
| the trial with bounces | 634; 873; 777 | 685; 741; 713 | 12 |
| the trial with a budget | 891; 1,276; 1,042 | 687; 725; 698 | 12 |
| the trial with both | 470; 524; 455 | 657; 690; 677 | 12 |
| bounces and growth, with no budget | 722; 941; 691 | 757; 866; 804 | 12; 15; 12 |
| **all three** | 481; 583; 501 | 747; 844; 832 | 12; 15; 15 |

So it took both omissions to fail. By hash alone a sixth of the nodes are in no cell, and some are in five. A report of load halves every 20 ms and leaves out other clients' long queues, so owners see little difference between them.
My reading is that the crowded nodes so got more than they could do, and no bounce took it away. I had expected growth to be the cure. It adds nothing at a size that was chosen well, and its use is that nobody has to choose.

## Who draws a cell

Only the last was built.

| option | why not |
|---|---|
| Each task carries a size, and every owner takes that many by hash | A service's clients would share all of one cell. 96 clients of one script would each have processes on 720 nodes. No budget can be kept either |
| The client draws it | Saved jobs outlive their client, and a node owns them |
| Each client's keeper asks nodes in rank order, and full ones decline | A new client in a full cluster asks every node before its first task. Keepers that ask together overbook |
| A keeper for each service | One large service loads it as much, and the budget between services still needs the asking |
| **One keeper, the oldest node** | It knows every claim, so a cell takes one round trip. No task's path leads to it, and it stores nothing |

Each client has a cell of its own, since no process serves two. The service has the ranking, so its cells together are the start of that, and as long as all its clients' load needs.
A keeper that is silent gives way to the next oldest, which learns the cells from their users. With no answer in 2 s, an owner takes the first eight of the ranking.

## What each old patch answered

| failure | now |
|---|---|
| Every client's processes and tables were on every node (240) | The cell |
| A group could not pass its load on (240) | Owners compare all near members. Busy clients that must share nodes take them by lot, so no two have all the same |
| A mesh of all with all (103) | In a large cell, an owner turns to 17 members, and one more for each of its tasks |
| In a full cluster every client went far (1221) | A cell grows to four times what its client uses or is owed, and no further |
| Jobs piled up while a table arrived, and spread it further (1150) | Nothing spreads. No load is counted while it arrives, nor for as long again. The node bounds the waiting jobs |
| One launcher filled a third of the cluster (1060) | A full cell grows at once to two and a half times a second's work, and long waits move to its free slots |

## Sizes

- **Eight at least,** which is what the promise allows. So a cluster of up to eight nodes has no keeper and sends no message more.
- **A burst counts by its work.** Growing whenever tasks have queued for 200 ms was the first plan. By arithmetic, a client that fills two nodes does that within a minute, with four jobs in a fifth of a second.
- **A steady load** gets four times its average, once its members are 37% used by all cells together. At first only its own use counted. Clients that filled three nodes then stayed on eight that they shared, with a p99 of 1,261 ms against 710 in one seed.
- **A client that others hold back** uses little, and so would never grow. If it has a queue nearly everywhere, it doubles up to four times its fair share.
- **Shrinking** follows a peak that halves in 20 s.

## Deploys

A client that ends frees its claims, and the next of its service takes the same nodes. **I first thought that enough.** But a new client mostly starts while the old one still runs, so it found those nodes claimed and took cold ones.
The keeper cannot tell that from one more client, except by the code. So a client with other code replaces the oldest of its service that has run for 10 s. One with the same code that overlaps gets other nodes.

## Loads that showed nothing

The first meter counted only the slots of running tasks. Reading it again found three loads that would have stayed on eight nodes for good: tasks with `num_cpus=0`, jobs that mostly wait and so are deferred,
and tasks that each bring a large argument, as no load was counted while any value arrived. The first two have a test. An actor is never moved, so no cell can be sized for it, and actors take the ranking's nodes in turn.

A burst first grew a cell to three times its work, and then to 3.5 times the larger of its two parts. In three seeds of eight a client then passed four times its busiest whole second, which can be less than the busiest sliding one. It is now 2.5 times.
The table of the trial above, and those of 2621, are from the first of these.

## Measured on one host

These are development builds on four cores of a host with a load average of about 75, once each. "Before" is c660cc3e, and part of it ran beside a build. "After" is 755640c4, which also has the bound on waiting jobs and paced copies,
so the tables' gain is not that of cells alone. Nodes have one slot and leaves sleep. Trust the counts more than the times.

| run | | before | after |
|---|---|---|---|
| 65 nodes at 55 Mbit/s. Four clients fill 1.9 each, and have 17 MB | nodes for a client | 65 | 8 |
| | bytes received, in copies of a table | 93 | 9 |
| | processes | 2,704 | 659 |
| | job p99 of each 10 s, in s | 59; 47; 43; 27 | 10; 1.4; 0.17; 0.41 |
| 65 nodes, nine clients at 55%. A zone is cut off for 20 s | nodes for a client before the cut | 65 | 12 |
| | new processes before, in and after it | 1,387; 50; 287 | 449; 205; 73 |
| | job p99 in the first 8 s of the cut; of the return, in s | 0.9; 8.0 | 2.2; 1.0 |
| 48 nodes at 60%. Twelve clients restart at once | new processes in 10 s | 1,150 | 404 |
| | job p99 before; in the next 5 s; in the 5 s after those, in s | 0.3; 8.6; 4.6 | 1.2; 3.3; 0.7 |
| Kestrel's short tasks on 16 nodes, closed loop, alternately | tasks/s per core | 1,879; 2,144; 1,767 | 1,884; 1,630; 2,194 |
| | children on another node | 61 to 63% | 59 to 61% |

The last pair cannot show a cost of a few percent. Its one client's cell is the whole cluster, so a task's path has gained only a few lookups in a table.

## Measured in the model

One seed each, with affbf69b. "Before" lacks the bound on waiting jobs too.

| scenario | before | after |
|---|---|---|
| 300 nodes, imports of 0.8 s, and a deploy: job p99 in the next 5 s; forks | 2,303 ms; 381 | 262 ms; 161 |
| Kestrel on 60 nodes at 45%, with imports of 0.6 s: job p99 in the 5 s after a zone's loss; forks | 140 ms; 217 | 388 ms; 529 |
| The same after its return | 732 ms; 866 | 137 ms; 55 |
| A batch of 0.5 s tasks on 800 nodes: the share filled in its first three seconds | 80; 99; 97% | 49; 100; 100% |
| Clients that fill 1.8 nodes with jobs of twelve 40 ms leaves: job p50; p99 | 56; about 120 ms | 88; about 200 ms |

## What it costs, and what is left

- **A wide job on an idle cluster is slower.** Twelve leaves take two turns on eight nodes. That is the price of the promised reach.
- **At 90% the tail is half as long again:** 1,323 to 1,688 ms against 884 to 1,072, with a better median and 40% fewer forks. A cell cannot borrow from a node outside it for a moment.
- **A lost zone now costs forks,** as the survivors were not all warm already. Replacements are chosen only at the eviction. Warming them when the zone falls silent is not built.
- **The return makes a quarter of the processes that it did on the host, and the aim is a tenth.** Part of that is each node's slow rise to its most waiting parents, which goes on with no fault too.
- **A table of 100 MB at 400 Mbit/s** gives a job p99 of 1.4 s from 5 to 10 s after the `put` in the model, and 73 ms after that. The aim is 100 ms from 5 s. By arithmetic the tree takes 4 s, as each node sends to two, and the jobs of that time are then worked off.
- **The benchmark's reach is missed by short tasks on shared cores.** It counts a client's nodes against the CPU of its task code, which filled 1.4 of 16 nodes that had four cores. A cell counts the time for which slots are held, and all were.
- **One node hears every report.** That is about 250 a second at any size, and up to five times as many from nodes that are full. Its CPU was not measured, and nothing here has run on real machines.
