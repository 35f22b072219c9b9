# The run at full size

Subject: Scale

## The questions, each written before its machines were started

**24 machines,** as the rehearsal. Does the timetable play with its new phases: spot machines, a day whose tables have settled, many clients, and a pause that lasts through them all?
And does this build keep every confirmed job when all machines lose their unsynced writes, which no one host shows for a whole cluster?

**800 machines, or the most that can be had.** Does the day hold at the brief's size, with a deploy, a lost zone and a power cut? Does the history checker pass there, which [it did not](2960-real-machines-with-cells.md#the-checkers-verdict-on-476) on 476?

More than 500 machines were refused again. So the run has **476, and not 800,** at the whole day's 40,000 tasks a second. [The manual](../docs/scale.md) has the method and the results.

**The answers are no and no.** The day holds without tables, and through a lost zone and lost spot machines. It does not hold while new tables arrive. The checker fails on time, and on nothing else.

## The rehearsal

It had c717e058, 50 tasks a second for each machine, and 6 sessions. The checker passed, with 42 pauses and 9,461 values. After the power cut all 11,019 confirmed jobs were there, with their 10,987 results.
The long pause failed, and that was the timetable's fault: with 24 nodes its node is in the zone that is cut off. The script now refuses such a count. Reading the jobs back one by one took 133 s, so `verify` now uses threads.

## Where the time goes

*Before* is the last run of [2960](2960-real-machines-with-cells.md). Each is one run, on other machines. Task code took 1.4 ms here and 1.6 there, so **these machines were an eighth faster, and small gains are not shown.**

| phase | the limit | before | now | why the last were last |
|---|---|---|---|---|
| Joining: half; 90%; last machine, s | 4 | 6.5; 8.6; 9.6 | 10.6; 13.2; 13.9 | They wait in the leader's line. Why it was slower is not traced |
| A job beside 60 sessions: typical; slowest 1%, ms | 16; 32 | 28; 94 | 25; 92 | Probably wide jobs, which a cell of eight takes in turns |
| A machine's CPU for a task, ms | 1.4 | 3.4 | 3.3 | |
| `into`: typical; slowest 1%, ms | 5 | 13; 61 | 11; 35 | Not traced |
| A job beside the batch and checkouts, ms | 16; 32 | 32; 150 | 27; 134 | The first seconds, while pandas is imported |
| The day's tables: half; 90%; last machine has had its last, s | 4 | 6; 21; 29 | 5; 9; 21 | One cell grew to 52 nodes, and its new members fetched late |
| A job in the day's 25 s, ms | 16; 32, from 5.3 s on | 72; 11,162 | 43; 5,411 | Waiting for the table, and then behind the backlog |
| The same, from 45 s on | 16; 32 | not run | 35; 6,797 | One slow chain, below |
| A deploy: from the last restart until p99 is under 250 ms, s | 5.3 | 12 | 11 | As in the day |
| A short job, with a zone's loss: typical; slowest 1%, ms | about 13; 19 | 20; 104 | 17; 69 | The three seconds before the eviction |
| The longest stall in saving, s | 3 | 3.2 | 3.5 | The eviction |
| The zone's machines are back: half; 90%; last, s | under 1 | 1.9; 2.4; 2.9 | 6.5; 9.6; 10.8 | Not traced. No job was the slower for it |
| A job as 48 spot machines go: typical; slowest 1%, ms | 16; 32 | not run | 28; 127 | Retries in the first second |
| A job among 600 clients, ms | 16; 32 | not run | 29; 118 | Not traced. The median node had 35 workers and 161 links |
| Saturation, tasks/s | 344,000 | not run | 153,400 | |

The limits are those of 2960, by arithmetic for the faster task code. Saturation's is 471 cores over 1.37 ms.

These are shares of the time of the nine tenths of the machines that were least busy, and in brackets of the rest.

| % | beside sessions | the day | the zone | saturation |
|---|---|---|---|---|
| computing: workers, with forks and imports | 13 (18) | 21 (30) | 14 (23) | 49 (57) |
| computing: the node | 2.6 (4) | 6 (9) | 6.5 (10) | 8 (8) |
| sending: all other CPU, which is mostly the tunnels | 8 (12) | 18 (24) | 14 (22) | 24 (22) |
| taken by the host | 3 (3) | 5 (6) | 3 (3) | 10.5 (7.5) |
| on disk | 0.0 | 0.0 | 0.0 | 0.0 |
| waiting, with no task | 42 (40) | 1 (0) | 24 (9) | 1 (0) |
| waiting, with tasks that await a result | 31 (21) | 0 | 35 (28) | 3 (2) |
| waiting, with tasks in the queue | 2 (4) | 50 (30) | 2.5 (4) | 4 (4) |

In the day the batch's sleeps fill the queue, so that last row is mostly idle time.

## What the run found

None of these is mended. Each but the last needs a change of design or more machines, and all are in the known issues.

**One slow hop holds a whole cell.** I added the settled day to show the steady state, and expected about 130 ms. 23 clients had 90 to 164. The other's table went along a chain of a dozen nodes at 2 MB a second, and so took 49 s.
Each of them sent on what it took in, so the slow hop was above them. One node took in and sent 6 MB a second, so that hop may have been a detour. A node asks for help only after 3 s with no piece at all, and a trickle never lets that happen.
Parents on the members that had the table waited for children on those that had not. They reached 496 workers on one node, so [the bound on waiting tasks](2642-a-bound-on-waiting-tasks.md) did not hold. A node that falls far behind should take the rest from one that has it all.

**The batch lost its slots.** It did 9,000 tasks a second in two phases, and 2,600 and 1,800 in the next two, while a fifth of the machines' time had no task. As it fell, the median node's packets rose from 240 to about 400 a second.
The deploy of 2960 had the same rise. The batch's client ran past its phase both times. I did not find the cause.

**After a power cut, a few nodes get the backlog.** In one zone, 9 to 14 s after the restart, the median node had no task queued, and three had 700 to 2,200. They started up to 356 workers.
New jobs were quick again about 30 s after the second cut, but old ones took up to 97 s while that zone was 85% idle. My guess is that cells were drawn from the first nodes to join.

**A client aborted at its exit.** `fleet.py save` ends while its daemon threads are in `submit`, and once printed "FATAL: exception not rethrown". It is [2301](2301-a-crash-beside-a-callback.md)'s cause on the user's own threads.
A thread that pickles in `put`, `submit` or `remote` shows it every time. 2301's handler would have to cover every entry to the extension. It has an expected failure.

## The checker's verdict

**It failed,** with 108 pauses and 3,294 values compared. No stop failed to come, where three did in 2960. These are all its broken rows. The check was not changed or repeated.

| rule | job | what happened |
|---|---|---|
| `no_stop_comes_late`, three times | engineer8-2137-4, attached | Its first task was pinned to n5, started there after 9 s, and twice ran out of its 2 s |
| `no_stop_comes_late` | engineer4-2133-3, marked | A `follow` waited over 5 s for its reader on n5 |
| `callers_of_a_paused_task_wait` | engineer2-2131-10, attached | A parent on the voter n6 took 3.6 of its 4 s to launch its children. One of them stopped 0.2 s later, under 0.2 s before the parent's time ran out. The hold did not take effect there in time |
| `callers_of_a_paused_task_wait`, twice | engineer2-2131-9, marked | The paused task was a saved job. Its submitter's `submit`s took up to 2 s each, just after the zone's return, and it raised before it ever waited. So nothing waited on the pause, and the 4 s of the submitter's parent ran out |

In the 35 s before the cut, n5 had no idle time, ended 53 tasks and had up to 110 queued. The other four voters were idle for 29 to 39% of it, with at most 8 queued. So [3060](3060-stops-on-a-full-voter.md) did not cure it.
That entry did not try handing the lead on, as all five voters have pinned tasks. These figures say that only one was full, though the samples do not say which led.

Both timeouts would probably have fired with no debugger, and all four jobs gave the right answer. But the promise says that an ancestor's timeout stops, so they are listed as breaks.

## Mistakes

- I gave the load at the first power cut only 20 s more than its window. So 23 of 24 shards were ended with jobs still under way, and that cut has no verdict on plain jobs. I cut the power again for one.
- The build had a slightly stale profile, and lacked the later small fixes, such as [3040](3040-a-drop-waits-for-the-worker.md).
