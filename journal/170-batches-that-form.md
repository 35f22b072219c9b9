# Batches that form

Subject: Scheduling, retries and cancelling

**Problem.** On real machines a short Kestrel task cost about 1,000 µs of a core, of which 160 were its own code.
[Runs](09-pushing-or-stealing.md) join only the tasks that are placed in one turn, and every result went back alone.

All figures are from clusters of 32 one-core machines, with four clients. CPU is all of a machine's busy time, with its tunnels and the time that its host
steals. Packets are counted on the network interface. One run of the benchmark went through all the designs, for 3 or 4 measured seconds each.

## The designs

Commits **77143ae** and **eb6bbca** have them behind switches. This is 700 tasks/s a machine, on two clusters.

| design | packets a task | batches a task | CPU a task, µs |
|---|---|---|---|
| as before | 1.81, 1.83 | 1.00, 1.02 | 1,048, 1,067 |
| bounce after 20 ms, not 2 | 1.74, 1.74 | 0.95, 0.96 | 1,034, 1,021 |
| that, and hold tasks and results for 2 ms | 1.45, 1.44 | 0.77, 0.76 | 961, 1,012 |
| that bounce, and two favoured neighbours, with no hold | 1.66, 1.66 | 0.91, 0.92 | 1,034, 1,055 |
| all three, and **a task goes where a packet is waiting** | 0.92, 0.94 | 0.41, 0.41 | 837, 893 |
| the last, held only while every slot is busy | 0.97, 0.99 | 0.45, 0.46 | 850, 912 |
| the last, held for 4 ms | 0.86, 0.88 | 0.37, 0.37 | 818, 878 |
| the last, with no favoured neighbours | 0.88, 0.90 | 0.31, 0.32 | 818, 894 |
| the last, with a doze and a tick of 2 ms | 0.90, 0.91 | 0.39, 0.39 | 870, 868 |
| the last, dozing with a slot free too | 0.92, 0.92 | 0.40, 0.40 | 914, 897 |
| the last, with clients that hold and ride too | 0.95, 0.98 | 0.41, 0.43 | 924, 921 |

In the last six rows "the last" is the fifth. Holding alone gains little, as 16 neighbours leave each packet nearly empty. Few neighbours alone
gain nothing, as each message still leaves in its own turn. Riding makes the two work. A node that holds results for a peer sends its new tasks there too,
so pairs form by themselves, and break when one side's queue is 8 tasks longer.

Three guesses were wrong. Longer dozes saved nothing, and took the median job from 42 to 55 ms. Keeping to the last partner cost packets (0.88 against 0.80). And
holding while a slot is free saved almost nothing, and took the median from 28 to 42 ms at 500 tasks/s.

## Choice

A node that gets 200 or more tasks a second for each slot, of overlapping jobs, holds tasks and results for up to 2 ms while all its slots are busy. Placement adds
a fare to each neighbour's queue: nothing if a packet is waiting for it, 4 tasks for staying here, and 8 for a new packet. A session's
work never waits, and nor does that of a client which another dwarfs.

| 800 tasks/s a machine, two clusters | packets | CPU, µs | job p50, ms | job p99, ms |
|---|---|---|---|---|
| before | 1.68, 1.70 | 999, 962 | 71, 53 | 256, 202 |
| after | 0.80, 0.80 | 738, 701 | 29, 24 | 129, 110 |

**Part of the gain is that more children stay at home.** About 60% change machine, where 93% did, and a task sends 3.1 KB in place of 5.0.

A later run, with 16 clients, took a task from about 0.93 packets to 0.75 with six neighbours for a node and 16 for a client. Those were on different machines, and the two changes were not
tried apart. So a packet to any but a node's first six neighbours now pays double. Clients keep their 64, which one client's batch needs.

## The floor

Those two rows differ by 290 µs for each packet saved, with its bytes, its wake-ups and its tunnels at both ends. With no packets at all a task would take about 470 µs,
or 2,100 a second on a full machine. Of the 0.8 packets that remain, 0.3 are batches. By arithmetic 0.12 are jobs on their way through a gateway. The rest must be TCP's acknowledgements
and the channels' receipts and pings, which were not counted apart. Making those only ever ride was not built: a silent machine is noticed by them.

## One host

I expected the same to help here. It did not. Four one-slot nodes on four cores, short tasks in a closed loop, on four machines:

| | tasks/s | tasks/s per core |
|---|---|---|
| no batches | 10,612; 13,780; 9,613; 12,318 | 2,980; 3,711; 2,667; 3,290 |
| batches | 8,913; 10,628; 8,782; 10,897 | 2,787; 3,211; 2,667; 3,349 |

A packet on the loopback costs less than the idle time that the wait causes. So a node with a loopback address makes no batches. A fast network
without tunnels lies between the two cases, and was not measured.

With batches still on there, a light client beside a batch had a job p99 of 10 to 15 ms, against 12 to 19 without. A lone job makes no batches by the rule; its median was 3.7 to 6.8 ms, against 3.2 to 6.6.
