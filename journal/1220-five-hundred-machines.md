# Five hundred machines

Subject: Scale

## The questions, each written before its machines were started

[The three questions](1151-rehearsing-for-a-thousand-machines.md) are still open: tables at 800 machines, a lost zone at full load on 1,000, and the voters at 2,000 nodes.
The task path has changed since their rehearsal, and that rehearsal failed its checker. So 32 machines come first again, with two questions of their own.

- **Does the timetable play in one piece with this build?** One host cannot cut a zone off under the real load on each core.
- **Was the slow machine slow by itself?** Every machine now times a fixed loop and 32 page faults every 2 s, apart from hopstep, and records its stolen time.

After the 32: the scripts work, and the late stops are understood. 2,000 nodes on those 32 machines ran them out of memory, so the third question needs more.
No more than 500 machines were to be had. So the questions become: 24 tables at the full 40,000 tasks a second on 476 machines; a lost zone at the full load for each of those; and 2,000 nodes, four on a machine.

Before the second 500: does a joiner's pause let 2,000 nodes form a cluster; does ranking lanes in linear time end the zone's collapse; and does keeping work from far neighbours end that or the tables'?
32 machines showed none of the three failures. Both collapses need many more nodes than a client's near ones reach, which is about 100.

## Answers

| question | with ee90e72a | afterwards |
|---|---|---|
| Tables | No job fails and no node dies, where 0.4.0 lost both. But nearly every node fetches every table, and jobs wait a minute | [A trial](1221-far-neighbours-in-a-full-cluster.md#tables) halved the median wait. It was not kept |
| A lost zone | A collapse that outlasted the cut | [It keeps pace and recovers](1221-far-neighbours-in-a-full-cluster.md). The target is still missed |
| 2,000 nodes | They never formed a cluster | [They do in three minutes](1222-two-thousand-joiners.md), with false evictions on the way |

[The manual](../docs/scale.md) has the figures. All the machines together came to 470 core-hours, against a plan of 430 for one run on 1,000.

## Every verdict

| run | build | history checker |
|---|---|---|
| One host, zone, 12 engineers | ee90e72a | none: three cores were too few, and the nodes ended first |
| One host, zone with no cut; outages. One engineer | the same | **failed**, each with one late stop. The load average was over 200 |
| 32, zone, libraries with no bytecode | the same | **failed**: `no_stop_is_missed` twice |
| 32, outages on 70 nodes, the same | the same | **failed**: `no_stop_is_missed` twice. Not repeated |
| 32, zone, with bytecode | the same | passed |
| 476, zone | the same | **failed**: `no_stop_is_missed`, `callers_of_a_paused_task_wait` and `retries_do_not_run_away`, once each |
| 2,000 nodes | the same | **failed**: 119 rows under four rules, of which 94 calls that hung and 17 errors in place of answers. Most nodes that its tasks were pinned to had never joined, and saving stood still |
| 476, zone | b85de50d | **failed**: `callers_of_a_paused_task_wait` twice |
| 2,000 nodes | b85de50d with the joiner's pause | **failed**: `no_stop_is_missed` and `errors_are_explicit_and_have_a_cause`, twice each |
| 476, zone | that, with the rule for far neighbours | **failed**: `no_stop_is_missed` twice, `callers_of_a_paused_task_wait` four times |

Of the large runs, only the last had its clocks measured before the nodes ended.

**The callers that did not wait** are the same two jobs of the seed each time. In both, a task submits a saved job and then exits on purpose, and the saved job pauses.
A second model read the first such row: the caller was waiting for the slow retry of that task, and would have timed out undebugged too. In another, the caller had used 8.7 s of its 4 before the pause.
Twice a `wait` timed out on a node that had been cut off for about 19 s. **That one is not traced,** and nor are the last run's other rows.

## The slow machine was not slow

The zone's first run on 32 looked like the last rehearsal's. Two machines were over 90% busy, and finished a quarter to a half of the usual tasks. They ran the fixed loop in 755 and 864 µs, against a median of 750.
Their stolen time was 12%, but it rose only as they filled, as it did on every full machine later. They were among the 13 that the checker pins its tasks to, and one of them started 120 workers for those.

My installation had left out the libraries' bytecode, so pandas took 2.2 s of CPU to import. Every new worker of a version waits for the server that imports for it, and on one machine almost none began for 11 s.
I compiled the libraries, as `pip` does, and repeated the run once. A second model accepted that as a fault of the set-up, and noted that it makes cold starts much lighter. So the pass does not clear late starts on a full machine.
Whether the earlier rehearsal had bytecode is not known.

| zone on 32 machines | no bytecode | bytecode |
|---|---|---|
| job p50; p99; slowest, ms | 22; 620; 3,072 | 16; 92; 946 |
| waits of over 5 s for a stop, excused or not | 39 | 12 |

## Profiles

Each is one machine for 8 s, at 1,000 short tasks a second. Shares are of its whole time.

| part | one of 32 | one of 476 |
|---|---|---|
| idle | 52% | 26% |
| CPython, with the tasks' own work | 16% | 26% |
| The kernel, for the node and its workers | 8% | 13% |
| hopstep's Rust | 6% | 7% |
| libc | 2% | 3% |
| The node's memory gauge | 1% | 4% |
| The tunnels | 8% | 12% |
| The virtual machine's upkeep | 5% | 7% |

The gauge's cost grows with the workers. It is 44 µs a task on the larger cluster, which is more than the 23 by which hopstep's own processes are over 400. That is the next thing to cut.

## Mistakes

- The rehearsal on one host was starved again, this time by other builds. It showed only that the scripts play.
- I compiled the libraries during the outages on 32. That took 4.8 s from the very machine whose stop came late.
- 2,000 nodes on 32 machines hid the joiners' storm, as 64 nodes on a core start slowly. That run left some machines thrashing, so I stopped the zone's repeat before its cut and began it again.
- The load began before the 2,000 had joined, so the evictions are those of a cluster that is forming under load. Its shards then saw different numbers of slots, and the report refused to merge them.
  I made their `depth` alike, which an open loop does not use.
