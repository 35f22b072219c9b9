# Tasks that wait while slots are free

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.5.0 from outside. Two faults had one cause: a task that had been sent to a node could leave it only for an idle neighbour of that node.

- Two hung tasks on one node of three left half of 500 jobs unfinished after 120 s. The other nodes never looked idle, as deferred jobs count as load. And the stuck node kept
  getting children, as a report of load halves every 20 ms, and a node that ends nothing sends no new one.
- One launcher filled 33 to 50% of 195 idle slots. Its tasks reached its 21 neighbours, and theirs.

The same cause kept tasks of several slots, and tasks that waited for `memory=`, on their first node for good.

## Options

Only the last was built. The others were dropped on paper, for the reasons given.

| option | why not |
|---|---|
| Do not count deferred jobs as load | It mends the one script. Tasks would still wait for ever behind a hung one while the other nodes were busy. It also adds bounces at every saturation, where jobs are always deferred. |
| Let a node with long tasks take no queue, so that tasks wait at their owners | The node's deepest-first order and its shares need the queue. Whichever owner heard of a free slot first would always get it. |
| Give a task back whenever it has waited, at doubling intervals | No knowledge is needed, but in a long batch every task travels five times or more, with its arguments. |
| More neighbours, or strangers whenever a queue is long | At saturation every queue is long. [103](103-links-that-feed-on-load.md) is what that did to 800 machines. |
| **The node tells the owner, and the owner looks for a place** | Chosen. A task stays in its queue until somewhere better is known. |

## The design

A node looks at its queues every 100 ms while it has any. It tells each owner how many of its tasks have waited 250 ms, by *shape*: client, CPUs, memory, and whether they begin a job.
Time spent on starting a worker does not count, as another node would have to start one too.

The owner asks its neighbours, then 8 strangers, then 16, and so on. A wave follows only if half of the last had room for that shape. If nine nodes in ten are busy, the first wave passes
one time in 200, and the second one time in 16,000. The strangers are always the same ones, so a cluster that is overloaded for hours gains 8 links for each owner.
A node that already runs the asker's task counts as having room. Otherwise a batch's own bounces would make the cluster look busy.

Strangers get no queue: only a task for each slot that they report free. It comes from the owner's backlog, or else a node is told to bounce one there.
A move is the old bounce, so it cannot make a second copy: the node gives up an attempt that has not started, and only its verdict lets the owner send the task again. Sessions' lanes are left alone.

**Jams.** For a busy cluster, a report also names the clients whose every slot there has a long task, with the shortest such time as a power of two. An owner passes over a node while a
neighbour's is eight times shorter, and takes its tasks back. The time includes each worker's last turn, or a node in a batch of long tasks would attract every queue as it began one.
Jams are for each client, since a light client borrows a slot and is not held up.

**On the ordinary path** this adds a comparison for each busy worker when load is worked out, a few bytes in a report, and one alarm in 100 ms on a node that has a queue.

## Figures

All are from one host and a development build, on four cores. The host was very busy, with a load average of 55 to 200. The figures for 0.5.0 above are from a release build.

| run, once each | result |
|---|---|
| 500 jobs beside two hung tasks | All ended in 25 s. With no hung tasks, 0.5.0 takes 26 s |
| One launcher, 8 s of sleep for each of 50 nodes: 2 s tasks from a task; 8 s tasks from a task; from a client | 50 nodes used each time, in 10.5, 10.2 and 9.1 s |
| The same on 195 nodes | 195, 195 and 194 used, in 14.9, 16.5 and 16.5 s |
| 2 s tasks on 115 nodes: when nine in ten had begun their first, cold and warm | 0.64 and 0.24 s |
| 50 ms tasks on 70 nodes, 4 s for each, cold and warm | 70 used, in 7.3 and 6.6 s |

So a batch of long tasks reaches every slot. **But by elapsed time, the aim of 90% is not shown:** it is 76 to 88% on 50 nodes, and about 50% on 195. In that run the four cores were 1% idle. An idle node cost
about 1.5% of a core, so 200 nearly fill them. It needs repeating with more cores. Tasks of 50 ms got 60%, with cores to spare. The likely cause is that a stranger idles for a round trip between tasks, and for two once the backlog is empty.
Giving strangers one task ahead is the next thing to try.

`hopstep bench` on four one-slot nodes, before and after, alternately. "After" has [1061](1061-a-machine-that-is-alive-but-slow.md) too.

| traffic | | before | after |
|---|---|---|---|
| short tasks, closed loop, 5 s | tasks/s per core | 2,995; 3,785; 3,815 | 2,597; 3,051; 2,102 |
| | job p99, ms | 63; 44; 73 | 77; 85; 120 |
| the same two minutes later, 3 s | tasks/s per core | 5,609; 4,377; 4,593; 4,530 | 5,192; 4,770; 4,049; 4,899 |
| | job p99, ms | 26; 33; 33; 35 | 28; 32; 38; 30 |
| typical tasks at 900 a second, 10 sessions | tasks/s per core | 357; 343; 356 | 358; 372; 368 |
| | job p99, ms | 914; 308; 472 | 338; 287; 242 |

Between 60 and 66% of children changed node in every run, and every answer was right. The first series lost all three pairs, so I looked for a node that was wrongly taken for slow, and found lags of 1 to 4 ms.
The second series is level, at a mean of 4,777 against 4,728. One build varied by almost a factor of two, so these runs cannot show a cost of a few percent, and the first series is not explained.

## What went wrong

My first test kept a node busy with tasks that each launched a successor. They went ever deeper, so deepest-first starved everything else, which had nothing to do with moves.

Later, moves and lags both stopped, as both leave out workers that are importing. A change to module state had swallowed the end of a nested import, so such a worker counted as importing for life.
