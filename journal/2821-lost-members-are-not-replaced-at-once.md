# Lost members are not replaced at once

Subject: Scale

**Problem.** On 32 real machines at 600 short tasks a second each, a zone's loss gave a job p99 of 702, 311 and 229 ms in the first three seconds. Then the eviction came, and it was 1 to 3.1 s for eight seconds.
On 476 the second peak was 977 ms.

**A wrong guess.** [2620](2620-cells.md) put this down to replacements that were warmed too late, and I set out to warm them when a node falls silent. But the survivors were coping, and backups already go to warm members.
The machines' samples show about 300 forks after the eviction, and a fifth fewer tasks done in its first second. Every survivor was already busy for other cells, so a replacement added no slot to the cluster, and only cost it processes.

## The rule

A cell that has lost members takes an eighth of its size a second at most, and only nodes that are idle or half as busy as its own. So it waits for the zone, or for new machines. One that is full, behind or under four nodes takes all at once, as before.

A joiner also starts as many processes as its teacher has, up to twelve for a slot, and one at a time for each. It used to start one, and forked the rest under its first tasks.

## Measured in the model

The options are `--kestrel --short --nodes 30 --clients 6 --load 0.16 --ramp-s 8 --cut 12 --back 21 --packet-us 240 --fork-ms 20 --load-ms 30 --import-ms 300 --slowdown 1.8`. I chose them to give the real run's shape.
Each figure is the worst second's job p99 from 5 s after the cut, in ms, for two seeds. The middle rows are from a trial build with switches.

| | seed 0 | seed 1 |
|---|---|---|
| before | 5,442 | 3,505 |
| this entry's changes alone | 447 | 1,079 |
| [the reuse of processes](2822-a-busy-node-reuses-its-processes.md) and a joiner's processes, with replacement at once | 3,315 | 1,308 |
| all but a joiner's processes | 493 | 370 |
| all, in that build | 378 | 192 |
| **all, as committed,** where processes count as coming free for 1 s and not 250 ms | 243 | 143 |

Two seeds cannot tell the last three rows well apart. With forks of 15 ms, no first task's cost and even machines, a joiner's processes alone took the eviction's second from 632 to 248 ms. With a tenth of the nodes replaced by cold ones, the worst second from 5 s on has 160 ms.

## The keeper

With 800 nodes and 600 clients it took 8% of a core, by the wall time of its turns in the model. That is a development build, and counts no packets. Nearly all was its look at every cell, 20 times a second, so that now waits 0.5 ms for each cell. I did not time it again.
When the keeper was lost with its zone, the next heard 2,148 messages in the first second, in 63 ms. At the eviction one turn took 198 ms, to replace the members of all 600 cells. No task waits for a keeper once its client has a cell.

## At 90% load

[The tail is still longer than with no cells.](2620-cells.md#what-it-costs-and-what-is-left) The mean p99 from 10 s on was 1,422 and 1,499 ms in two seeds. Smaller steps of growth gave 1,517 and 1,440. Cells of six times the load gave 1,368 and 1,177, which breaks the promised reach. So the reach is what costs it, and nothing was changed.

## Three checks that cells had loosened

[2701](2701-a-review-of-the-checks-since-c660cc3e.md) lists them. Each has its old numbers again.

| check | now |
|---|---|
| 300 tasks keep to 32 nodes | `a_burst_of_300_tasks_keeps_to_32_nodes`, with a real keeper |
| A batch takes all of 64 nodes beside three others, 32 beside eight, and 88 of 200 | `a_batch_takes_its_share_of_every_node_unless_many_clients_crowd_them`. **It failed** on 64 nodes: a cell grew by what its client used, though that was more than its share only for a moment. That now counts only while slots are idle |
| A batch after its table; a fast client | Two scenes of those names in `scenes/intake.rs`. Both passed |
