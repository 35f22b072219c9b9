# Groups of neighbours

Subject: Scheduling, retries and cancelling

**Problem.** [128 machines](173-0.4.0-on-128-machines.md) did 1,000 short tasks a second each with a job p99 of about 200 ms. The busiest were clients' gateways.
And neighbours were chosen at random, so three levels of tasks took every client's work to every node, which then kept processes and large values for all of them.

A profile of one of 32 machines at that rate: 39% idle, 25% Python, 9% hopstep's own code, 11% the kernel and libc on their behalf, and 11% the tunnels.
It sent 0.67 packets a task, and under a tenth of those that it got were bare TCP acknowledgements. So I dropped a plan to delay those: the tail is made by queues, not by CPU.

## The designs

Commit **05fd39b** has them behind switches. Each row is one run on 128 one-core machines, with 16 clients at 1,000 short tasks/s a machine, for 6 s after 12 s of warm-up.
The same design was slower in the second series, perhaps as the hosts were busier, so compare only within one.

| series | design | job p50; p99, ms | busiest machine | workers on a node |
|---|---|---|---|---|
| 1 | shortcuts: a client dials the nodes that it keeps sending tasks to | 28; 129 | 80% | 98 |
| 1 | that, and groups: nodes prefer the closest ids, and a client keeps to 32 nodes | 32; 153 | 89% | 83 |
| 1 | smaller groups: 16 nodes for a client, 11 for a node | 32; 177 | 90% | 79 |
| 1 | groups, with 64 nodes for a client | 29; 132 | 86% | 94 |
| 1 | shortcuts alone, holding batches for 1 ms at half the fare; for 4 ms among 3 neighbours | 26; 134, and 29; 138 | 82%, 85% | 98, 100 |
| 1 | groups, and **the least loaded of all near neighbours**, not of two | 22; 108 | 79% | 74 |
| 1 | that with 63 nodes for a client; with 24, and 11 for a node | 22; 102, and 22; 107 | 76%, 77% | 84, 72 |
| 1 | that with 32, a hold of 1 ms, half the fare, and bounces after 10 ms (**chosen**) | 20; 88 | 79% | 77 |
| 2 | as before this entry | 46; 203 | 95% | 102 |
| 2 | chosen | 26; 135 | 85% | 84 |
| 2 | chosen, without shortcuts | 41; 205 | 94% | 86 |
| 2 | chosen, with a quarter of the fare; with the whole fare for staying at home | 29; 142, and 33; 159 | 87%, 86% | 84, 87 |
| 2 | chosen, with bounces after 5 ms; with one parent at a time to a node | 24; 127, and 25; 128 | 83%, 84% | 79, 64 |

The first series' run of the old design lost one of its four load machines, so it is left out. The last row is within the noise, and was not taken.

I expected groups to be the gain. **Alone they made p99 worse**, as a group cannot pass its load on, and a client that compares two nodes evens groups out too slowly.
The gains are the shortcuts and the full comparison. Groups stay for what 128 machines cannot show: among 800 ids a client's near neighbours, and theirs, are under 150 nodes in place of all.
With typical tasks at 50 a second a node kept 6 or 7 workers in place of 28, and job p99 was 75 and 90 ms against 80. At 210 a second it was 210 against 265.

Offered 1,400 a second, the chosen design did 1,230, and jobs waited 16 s.

## Choice

- Closeness is the XOR of two ids, low bits first. It needs no agreement on a number of groups, and a lost node changes one neighbour. Cutting the sorted
  members into eights would move every border after a loss.
- A node has 16 near neighbours and 4 random far ones. A client has four groups of 8, and four more that are far. A far one counts as 16 tasks longer in queue,
  and gets a bounced task only once that has waited 100 ms.
- An owner now follows every bounce. It used to refuse most, as they led to hundreds of strangers.
- Where every node is near, the choice is still between two, which costs less.

The price is that a wide job's first 100 ms are confined to its group, and that a client has up to 64 more connections.
