# Placing tasks where their processes and values already are

Subject: Scale

**Problem.** [Cells](2620-cells.md) need a keeper, reports and a rule for their size. Placement by locality needs none of those, and is what several other schedulers do. Is it as good?

## The design

[The patch](2621-placing-by-locality.patch) has it behind `LOCALITY`, with the switches for the trials of 2620. An owner keeps the nodes that it knows to have a client's processes and values: those that it has sent tasks to,
those that have sent it some, and those that bounces name. When the best of them has `SPILL_AT` tasks for each slot, it has one more node get warm. Under a long queue it doubles them. Bounces and moves are as in cells.

With `LOCALITY=1` each owner adds nodes in an order of its own. With 2 all use the client's order, which is half of a cell already.

## Measured

All are in the model, with three seeds. The ranges are over those, and p99 is the mean of the 5 s spans from 10 s on.

| scenario | | own order | one order | one order, `SPILL_AT=4` | cells |
|---|---|---|---|---|---|
| Clients that fill 1.9 of 200 nodes | median reach | 17 to 18 | 9 | 5 to 6 | 8 |
| | job p99, ms | 190 to 214 | 217 to 232 | 436 to 472 | 217 to 242 |
| The same with tables of 17 MB | copies of each | 16 to 21 | 9 to 10 | 7 | 8 to 11 |
| Kestrel's jobs, which fill 1.75 | median reach | 67 to 69 | 25 to 27 | 18 | 8 |
| | job p99, ms | 33 | 38 to 42 | 45 to 49 | 69 to 83 |
| 105 nodes at 55% | median reach | 26 to 30 | 11 to 12 | 8 to 9 | 12 to 15 |
| | job p99, ms | 389 to 554 | 668 to 918 | 1,167 to 1,682 | 481 to 583 |
| 60 nodes at 90% | median reach | 26 to 43 | 16 to 19 | 14 to 15 | 15 to 20 |
| | job p99, ms | 1,222 to 1,526 | 3,520 to 5,465 | 11,289 to 15,295 | 1,323 to 1,688 |

A batch filled 96% of 200 nodes in its second second, and all of them with cells. That was one seed.

## Choice

**Cells.** I expected locality to leak whatever was done. With one order it does as well as cells for even, light jobs. But a queue is its only sign, and no threshold suits both ends.
Kestrel's wide jobs make queues at light load, so every client passed the promised reach. At 90% the same threshold spills too late, and to nodes that are no freer, as nothing knows the other clients' claims.

Locality has the better tail for Kestrel's jobs, by the very nodes that the promise forbids. The trial never forgets a node, and its order is the client's and not the service's, so deploys were not compared.
