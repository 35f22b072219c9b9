# A table goes down a chain, and to a cell of the right size

Subject: Scale

**Problem.** On 476 real machines, 24 clients that each put 100 MB and offered 1,667 tasks a second had a job p50 of 15 s. There were 1,000 copies and 73,000 forks in 25 s, and cells grew from 8 nodes to 70.
[The model](2620-cells.md#the-model) had shown only a p99 of 1.4 s, as its clients were light and its links cost no CPU.

The model now has `--tunnel`, with which a node's link carries 400 Mbit/s both ways together and costs its core. It also has the costs of packets and of a process's first task, and slow machines. It then collapsed too.
All figures below are from it, with one seed, unless they say otherwise.

## The limit

Let *T* be the time for one node to receive the value, which is 2 s here. Every node but the last must pass on as much as it takes in.
So no scheme ends before *T* on a link that carries both ways at once, or much before 2*T* where one core does both. A binary tree needs 2*T* and 3*T*, as its inner nodes send twice.
An earlier real run took 2 s for one machine and 5.1 to 7.5 s for all, which fits 3*T*.

The jobs of that time must then be worked off. At a quarter of a cell's capacity that takes a third as long again. So **100 ms from 5 s cannot be had on those machines:** 2*T* and a third is 5.3 s.

## What each change gains

A client fills 1.7 slots. The figures are job p99 in ms, for the jobs that were due in each second.

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| tree | 5,656 | 4,896 | 4,129 | 3,306 | 2,467 | 1,551 | 669 | 60 |
| **chain** | 2,129 | 1,501 | 667 | 80 | 86 | 72 | 83 | 57 |
| tree, `--tunnel` | 6,205 | 5,506 | 4,891 | 4,297 | 3,518 | 2,768 | 2,129 | 1,188 |
| **chain,** `--tunnel` | 4,381 | 3,757 | 2,941 | 2,190 | 1,397 | 497 | 73 | 63 |

Each link of a chain adds a piece's time, so a chain has one node for every eight pieces, and then the tree branches. A value of under 4 MiB has the old tree. Two trees that each carry half would keep the depth low too, but pieces would arrive out of order. That was not built.

| change | before | after |
|---|---|---|
| **A joiner waits for the table.** Every owner has a joiner get warm, but only the value's source named the value. So nodes were told "warm" after one fork, and sent leaves that each blocked in a new process. This was the collapse | A client of 4 slots: p99 of 9 s, up to 360 forks a second, and no recovery in 16 s | 4.3 s at worst, and 100 ms from 13 s |
| **A new cell is sized by the jobs that arrive.** No task's cost is known before the table comes, and a node that joins then waits as long again. So after half a second the client says how many jobs a second are waiting. Each is taken to cost 60 ms | Clients that need 7 cores, on 300 Mbit/s: job p50 over 2 s for all of 24 s. That run had three clients | Under 250 ms from 9 s, and from 12 s in another seed. These had two |
| **A deploy's cell begins at its predecessor's size,** by the load that it had while it was not full. So a batch leaves nothing to inherit | p99 of 2.8 s in the tenth second | 93 ms in the seventh |
| **Owners pass over a node where tasks wait for a shared value,** while another has it. It reports a jam | Six clients on 36 nodes, in a deploy: 20.7 s at worst | 9.0 s. Where no cells overlap it gains nothing |

The guess of 60 ms can be wrong. It at least doubles a cell or does nothing, takes 32 nodes at most, and applies only in a client's first 10 s. A client with over 66 very small jobs a second gets more nodes and copies than it needs, until its cell shrinks.
While most members wait for a value, the keeper's averages stand still. Otherwise the cell would shrink, and its claims lapse, just before its work began.

## What failed

| idea | result |
|---|---|
| Count load as soon as the table has come | Before the joiners were mended, cells took all 100 nodes, with a p99 of 25 s. Afterwards it gained 3 s, and a third of the usual wait gained 2. The guess above gains more, and growth by backlog is what ran away, so the old wait stays |
| Have later joiners all take one chain from the client, to spare the busy members | No gain over taking it from a member that has it all, which sends at full speed |

## Half the fresh pages

On the real machines a node spent 10 ms of its own for each MB, and fresh pages are dear there. A value was put together on the heap and then copied to its memory file. From 32 MiB it now arrives in that file.
For 100 MB on one host, a node's peak resident size fell from 158 to 65 MiB, which leaves out that file. **A gain in CPU is not shown:** the median of eight was 328 ms before and 317 after, in development builds.

## Left

- A node that gets several tables takes them side by side. One at a time would halve the mean wait, where there are more tables than cells have nodes to themselves.
- A chain goes at its slowest node's pace from there on, and a lost node holds up all below it for 3 s.
- **A large result still holds up its channel.** Loans, drains and the debugger all count on a verdict's place among the messages. The safe design keeps the attempt alive while its bytes go ahead in paced pieces, and then sends a small verdict. It was not built.

**Tests.** `crates/sim/src/traffic/tests.rs`, `crates/sim/src/scenes/copies.rs`, `crates/sim/src/scenes/cells.rs` and `crates/ring/tests/files.rs`.
