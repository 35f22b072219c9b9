# 600 light clients kept forking

Subject: Scale

**Problem.** Sixty small jobs a second, on three nodes of two slots, had a p50 of 8 ms from six clients and of seconds from 600. Each client sent one job in ten seconds: a parent and four children of 2 ms.

The guess was that idle workers ended after 2 s. That holds only with little memory. With 4 GiB a slot no worker ended, and p99 was still 2 s. A node had 1,290 processes and was gaining 50 a second. A client's jobs went round the nodes, and its children spread to any free slot. A process serves one client, so nearly every task met a fork, which costs several times what the task does.

## Changes

1. On a node with over 16 clients for each slot, a light client's task waits up to 0.1 s for its busy worker, in place of a fork.
2. There its children stay at home, and are not bounced for 0.5 s.
3. A client that has sent nothing for a second returns to its last node, unless that is busy.
4. Idle workers may fill two thirds of the memory, not half. Past that, of those idle for 2 to 30 s the *latest* goes first. Clients that come in turn would otherwise each lose their worker just before their turn.

A node with few clients behaves as before, as it soon has every process that they could use. Tasks with `SPREAD` still spread.

## Figures

Development builds, with the nodes on three cores and all 600 clients on one, on a host with a load of 70 to 140. Each line is one run, and counts from the tenth second. Runs of one build differ tenfold, so only the processes compare well.

| build, 4 GiB a slot | one node's processes | p50, p99, ms |
|---|---|---|
| before | 1,290 | 169, 2,114 |
| 1 alone, with a wait of 30 ms | 924 | 253, 1,709 |
| 1 to 3, with waits of 30 and 100 ms | 584 | 62, 881 |
| the same, for 40 s | 688 | 11, 2,518; from the twentieth second 11, 21 |
| the same | 1,307 on all three | 8, 12 |
| 1 to 4, as committed | 526 | 125, 1,780 |
| the same, two more runs | 294; 499 | 91, 1,814; 61, 1,111 |

**So the aim of a p99 under 100 ms is not shown.** In the last run the clients' core was never idle, and the nodes' were idle 1 to 3% of the time. An optimised build has not been run. With 512 MiB a slot the committed build had a p50 of 158 ms and a p99 of 1.8 s, against 3.4 and 18 s, but its clients sent only 1,136 of 1,800 jobs.

The three nodes of that last run had 201, 503 and 767 processes. Every new client's first choice is the same rank among its neighbours, which in a small cluster seems to favour some nodes, and rule 3 then keeps it there. Starting each client at a random rank is the next thing to try.

My first test of "light" was the slots that a client had lately kept busy. A worker that is slow to start counts as busy, so the rule let go just when forks were the trouble. It now counts tasks.

**Left.** Each client's first job still forks twice, so 600 that arrive within ten seconds leave a backlog. The share of 4 was not timed alone.
