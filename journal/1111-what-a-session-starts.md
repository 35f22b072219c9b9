# What a session starts

Subject: Speed and its measurement

**Problem.** Production's p99 doubled beside 60 sessions that began together. A model-made study traced that to worker starts, six for each session. Priorities and budgets only moved the wait to the engineer.

## Which workers

A round of Kestrel needs four processes: two parents that wait, the child that a step lands in, and one for its siblings. It had two or three more.

- Each sibling went to a new node, as the first one's worker was still starting.
- Each owner that might stop had a worker forked for its next step, on a node of its own choice.

| change | why it is safe |
|---|---|
| Up to four spread siblings wait at their owner for the first one's node, for 150 ms at most | The wait is a gate like that of `into`, so their clocks stop. Once they have had to spread, that owner never has them wait again |
| Owners rank nodes for steps by a hash with the session's id | Only one step lands at a time. Ranking all of a session's nodes so would pile a wide job on a few |
| A step's node is told where its siblings ran, and prepares the next step there | It forks only if that worker is not idle by then |

A landing no longer prepares the next step until it has stopped. So a second `into` within 150 ms of a session's first may meet a fork. The fork ahead of a *breakpoint* stays, as the study's first `into` took three times as long without it.

## A start's cost

With pandas, a worker took 2,400 page faults and 40 ms, and its fork about 10 ms more. A profile that counted faults for each Python call put about a third in the import of the checkout. Three parts were ours and needless. These times are under that profiler, which inflates Python's.

| part | ms | now |
|---|---|---|
| Compiling a pattern, to search an empty text | 5.7 | Skipped |
| Arming the clock, which reads the interpreter's import tables | 2.0 | The fork server reads them |
| Importing the module for counters | 1.6 | The fork server does it |

**What failed.** I again guessed that a worker's allocations fell in holes of the server's heap. A bare fork with pandas, which makes a `Series`, seeds numpy and parses a file, says no. Each row is the median of 40.

| the server first | fork, ms | child, ms | faults |
|---|---|---|---|
| nothing, in three runs | 6.8 to 7.1 | 17.9 to 19.9 | 1,050 to 1,058 |
| trims its heap | 6.9 | 18.9 | 1,082 |
| and fills `malloc`'s holes | 5.8 | 18.4 | 1,055 |
| and Python's | 8.3 | 21.3 | 1,058 |
| only collapses its heap to huge pages | 5.7 | 17.6 | 1,043 |

## Figures

One engineer played a round in each of eight new sessions, on six idle nodes of one slot. The host was busy, and the rows ran minutes apart. "Before" is a release build, and "after" an optimised one without LTO. The changes were not timed one by one.

| code | workers | a worker's CPU, ms | the cluster's CPU for a session, ms |
|---|---|---|---|
| Kestrel, before | 6.5 | 18 | 275 |
| after | 4.4 | 18 | 227 |
| a checkout with pandas, before | 6.6 | 40 | 514 |
| after | 4.2 | 35 | 314 |

`benchmarks/sessions.py` now doses cold starts too. It ran once, with six sessions on two nodes and two cores, for six turns. Commands raised p99 by 4.3% (1.3 to 7.4), and cold starts by 1.8% (-1.1 to 4.8). The control was -0.4% (-5.1 to 4.4). Two nodes are too few for siblings to take turns. **So 3% is not shown**, and if sessions last a minute, commands seem to cost more than starts.

## Not built

- **Keeping clean workers for the next session.** A process serves one client, and each run of a script is a new one, so only a notebook or a service would gain. Two of the four workers have had a stop, and the next session would have to find the other two's nodes.
- **Turns for tasks that stay on their parent's node.** They still get a worker for each free slot.

**Tests.** `crates/sim/src/scenes/turns.rs`, `tests/debugger/test_spares.py`.
