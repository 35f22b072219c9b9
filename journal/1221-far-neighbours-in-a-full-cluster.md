# Far neighbours in a full cluster

Subject: Scale

**Problem.** 476 machines (in c4ba149a) did 600 short tasks a second each for 96 clients, with a job p99 of 90 ms. With one zone cut off, the others were offered 900 and did about 600.
The same machines did 1,100 in another run. When the zone came back, all of them together still did less than was offered.

## Cause

A client's pressure on a node leaves out other clients' long queues, so that nobody waits behind a batch. In a full cluster every node where a client has no queue then looks better than those where it has one.
So all 96 went to their [far neighbours](240-groups-of-neighbours.md), and their children to those nodes' far neighbours. Workers on a node rose from 155 to 400.

I expected forks to be the cost. There were only four or five a second. But a task now came in a packet of its own to a cold process, and the virtual machine's scan of memory took 20% of the core, against 5%.

## Options

| option | verdict |
|---|---|
| Rank a node's lanes in linear time. It had been cubic in the clients | It was built for another reason, and changed nothing here. See the second column below. |
| Use no far neighbour | One launcher could not fill a cluster. Not built. |
| Count all of a far node's queue | One batch would keep another from its share. Not built. |
| **Pass over a far node that many clients crowd** | Chosen. |
| At most eight jobs under way for each slot, whatever the clients | It is in [the patch](1221-trials.patch), and was not run. A light client would wait behind the others. |

A node is crowded with 16 of others' tasks for each slot, where one client's queue counts for four at most. A far node with no report from the last 5 s gets one task for each slot until it answers.
Bounces and the search for free slots are as before, as they go only to nodes that seem idle.

## Measured

One run each. The last two are one binary with a switch, optimised without LTO, on the same machines. The first is a release build on others.

| | ee90e72a | b85de50d | with the rule |
|---|---|---|---|
| tasks/s over the 100 s, of 285,600 | 212,800 | 208,100 | 285,500 |
| job p50; p99; slowest, s | 12; 60; 78 | 14; 65; 90 | 0.29; 11; 32 |
| tasks/s on a survivor, late in the cut | 630 | 600 | 920 |
| workers on the median node, at the end | 379 | 384 | 279 |
| batches a task | 0.99 | 1.00 | 0.66 |
| backlog gone after the zone's return | not in the 30 s that were left | the same | 18 s |
| a second's job p99 before the cut, ms | 86 to 115 | 127 to 275 | 107 to 199 |
| slowest `submit`, s | 1.8 | 4.0 | 7.0 |

**The slowest `submit` got worse, and I do not know why.** One voter's machine was 98% busy in the last run, and 93% in the light phase before it. That was not traced.

The rule that was kept has one more condition than the measured one. A jammed node is not passed over for a far one that takes no more work, or a task could wait at its owner with no search begun. Only long tasks meet that.

## What it costs, and what is left

Beside four or more others' batches, a client has its share of its near nodes only. A burst reaches a far node that it has not lately used one round trip later. Neither was measured.

The survivors still lose about 10 s. Every client chooses new groups when the zone goes, and each node forks about 85 workers for them. At 920 against 900 they never make that up.
A client that kept to the groups that it still has would need fewer forks. That is not built.

## Tables

The same spreading has another trigger beside large tables. Queues are short there, but a node that is receiving is slow. The patch also has a trial in which no work goes far for 5 s after a piece of a large value has arrived.

| 476 machines, 24 tables, from 50 to 70 s | ee90e72a | b85de50d with both rules, on other machines |
|---|---|---|
| tasks/s, of 40,000 | 27,200 | 37,200 |
| job p50; p99; slowest, s | 27; 51; 72 | 12; 40; 45 |
| received by the median node | 2.2 GB | 1.9 GB |

I expected about five tables on a node. They still reached nearly all, only later, and I did not find by which way. So the trial was not kept: it would also hold back every other client of a node that is receiving.
The rule that was kept has not run beside tables alone. Placement that knows which nodes have a value is the likely cure.

**Tests.** `crates/sim/src/scenes/far_nodes.rs`.
