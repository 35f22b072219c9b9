# Rehearsing for a thousand machines

Subject: Scale

## The questions, written before any machine was started

One host cannot answer these. On it all nodes share a few cores, so a node that is busy slows every other, and the load is a hundredth of the real one.

1. **Is the collapse beside 24 tables gone at 800 machines?** It fed on work that spread to ever more nodes, so it needs many more nodes than a client's neighbours.
2. **What does a lost zone cost at 600,000 short tasks a second on 1,000 machines?** The survivors go from 600 to 900 tasks a second each, while the voters evict a third of the cluster.
3. **Do one-core voters hold at 2,000 nodes, two on each machine?** A heartbeat costs five times as much between real machines as over loopback ([1042](1042-voters-at-two-thousand-nodes.md)).

32 machines come first. They rehearse each timetable, show what 24 tables do to a machine of 4 GiB, and give a profile of short tasks.

## Outcome

**The thousand were not started, so all three questions are open.** The large run was to follow a rehearsal that passed, and the zone's did not. [Entry 1223](1223-figures-of-0.4.0-at-scale.md#on-32-machines) has the last figures.

| run on 32 machines | build | history checker |
|---|---|---|
| A zone is cut off | da515c39, release | two tasks ran away from their pin |
| The same | A: aeca134d with [1150](1150-a-slow-start-for-tables.md), optimised without LTO | three did |
| The same | B: A with [1152](1152-pins-in-a-zone-that-is-cut-off.md), release | pins held. **Two stops came over 5 s late** |
| 24 tables | da515c39, and A | not run. No job failed, and no answer or landing was wrong |
| 70 nodes, two on each machine and the load's too, with the outages | A | no rule broken |

| the zone's loss, at 19,200 short tasks a second | da515c39 | A | B |
|---|---|---|---|
| job p50; p99; slowest, ms | 25; 152; 1,108 | 27; 175; 1,232 | 25; 168; 1,313 |
| slowest `submit`, s | 1.0 | 1.2 | 1.4 |
| worst second's p99, from 10 s into the cut until its end, ms | 205 | 284 | 578 |
| the same as the zone came back | 547 | 718 | 587 |
| CPU of nodes and workers for a task, µs | 556 | 567 | 533 |

B ran on other machines than the first two.

## The late stops

Both waited for a marked task that was pinned to n7, 14 s after the zone's return. They came after 5.0 and 8.6 s. I first suspected the links between old and new voters.
But n7 was slow before the cut too. It was 97% busy and finished 3,500 tasks, where other machines that were not cut off finished 46,000 to 117,000. A marked task took a median of 1.9 s to start there, against 0.1 to 0.2 on most.
So production avoided it, as it should. My guess is a slow virtual machine. **That is not shown:** I gave the machines back before I read the verdict, and so have no profile of it. The readings now keep stolen time.

## The profile

This is one machine for 10 s before the cut, with da515c39, at 600 short tasks a second each. It was 57% busy.

| part | share of the busy time |
|---|---|
| CPython, with the tasks' own work | 37% |
| The kernel, for the node and its workers. New pages alone are 5% | 18% |
| hopstep's Rust, in both. No function has 1% | 16% |
| The machines' tunnels | 14% |
| The virtual machine's upkeep of memory | 6% |
| libc | 6% |
| The node's memory gauge | 1% |

**The aim of 400 µs is missed.** All of the machines' busy time came to about 890 µs a task with B. The earlier 623 was at 1,000 a second, where batches are larger, with no fault and no history checker beside it. That row was not repeated.

## Mistakes

- The rehearsal on one host is void. I played two clusters of 16 nodes and a build on the same four cores. Jobs took up to 73 s, and the timetable ended the nodes while the history was still being recorded.
  The checker reported 232 broken rows in the one history that it could read, which I did not trace one by one, and the tables' phase started too late to run. It showed only that the new phase plays.
- I stopped one run while its history was still being packed. The folder was whole, and was packed again.
