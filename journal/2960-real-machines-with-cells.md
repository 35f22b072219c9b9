# Real machines, with cells

Subject: Scale

## The questions, each written before its machines were started

Cells, the bound on waiting jobs and the joiners' queue have met only one host and a model. There a fork, a packet and a table's bytes do not share one slow core with the tasks.

**32 machines,** which also rehearse the timetable:

1. Do real tables still hurt, and does a deploy?
2. Do the history checker's rules hold through a lost zone when no core is shared?
3. Is a confirmed result safe when every machine loses its power, and so its unsynced writes?

**800 machines,** if the timetable plays. Where does the day's time go at full size, beside the least that this hardware could need? The keeper of cells, the joiners' queue and a batch that takes the whole cluster show only there.

A cluster of more than 500 machines was refused. So that run has 476 and 24 for the load, with the whole day's 40,000 tasks a second.

The day collapsed, and its deploy's backlog spoiled the zone's phase, which was stopped. On the same machines, started afresh: which neighbour does it, the batch or the tables? And what does a lost zone cost?

**476 machines again,** after the mends that the first run led to. Does the day hold now, and does a deploy end? Does saving resume in 5 s, and what is the checker's verdict at this size?

**12 machines of eight cores.** Placement was tuned on nodes of one slot. Do large nodes keep up, and how far does a core's rate fall?

**5 voters, and 32 machines of eight cores with 63 nodes each.** Do the voters admit 2,000 nodes that start at once, and evict none?

## Where the time goes

This is **476 machines, and not 800,** at the whole day's 40,000 tasks a second. [The manual](../docs/scale.md#method) has the method, though there every node could vote. *Before* is 3f245687, and *after* has [2800](2800-sessions-started-fork-servers.md), [2820](2820-a-chain-for-tables.md) to [2822](2822-a-busy-node-reuses-its-processes.md), [2841](2841-a-leader-with-pinned-tasks.md), [2861](2861-a-doze-only-under-load.md) and [2961](2961-beside-a-batch.md).
Each is one run, on other machines. The host took 7% of their time in the first and 2% in the second, so **small gains are not shown.**

| phase | the limit | before | after | why the last were last |
|---|---|---|---|---|
| Joining: half; 90%; last machine, s | 4, as the voters start that much earlier | 6.5; 8.8; 10.7 | 6.5; 8.6; 9.6 | They wait in the leader's line |
| A job beside 60 sessions: typical; slowest 1%, ms | 17; 35 | 34; 147 | 28; 94 | Probably wide jobs, on members that several cells share. The busiest machine had 1.5 times the median's tasks |
| A machine's CPU for a task, ms | 1.6 | 4.2 | 3.4 | |
| `into`: typical; slowest 1%, ms | 5 | 18; 62 | 13; 61 | Not traced on these machines |
| A job beside the batch and checkouts, ms | 17; 35 | 79; 1,287 | 32; 150 | Before: the batch's slots. After: the first seconds, while pandas is imported |
| The day's tables: half; 90%; last machine has had its last, s | 4 | 27; 29; over 30 | 6; 21; 29 | More work: from 13 s on, cells that were behind grew, and new members fetched |
| A job in the day's 25 s, ms | 17; 35, from 5.3 s on | 25,040; 48,545 | 72; 11,162 | Waiting for the table, and then behind the backlog. One client of 24 took 30 s to catch up |
| A deploy: from the last restart until p99 is under 250 ms, s | 5.3 | never: 34,166 jobs had no result in 60 s | 12 | The same |
| A short job, with a zone's loss: typical; slowest 1%, ms | about 13; 19 | 26; 155 | 20; 104 | A fault: backups in the first 2 s, and the eviction |
| The longest stall in saving, s | 3, the time to an eviction | 8.6 | 3.2 | Before: [a leader with no CPU to spare](2841-a-leader-with-pinned-tasks.md) |
| The zone's machines are back: half; 90%; last, s | under 1 | 6.9; 8.4; 9.3 | 1.9; 2.4; 2.9 | Each restarts, and joins |
| Saturation, tasks/s | 292,000 | 110,000, with zones 4 ms apart | not run | |

**The limits.** A job's longest chain of task code is 8.8 ms at the median and 27 ms at p99, over 40,000 drawn orders. It crosses the network eight times, at 1 ms each, or about 1.5 between zones. Task code took 1.6 ms a task on these machines, and 471 of them run tasks.
`into` crosses five times. A core took in 40 to 70 MB a second, and must send as much on, which gives 4 s for a table. [2820](2820-a-chain-for-tables.md#the-limit) adds the backlog.

**What the machines did.** These are shares of the time of the nine tenths that were least busy, and in brackets of the rest. Every machine read its kernel's counters and its node's gauges once a second.

| % | beside sessions, after | the day, before | the day, after | the zone, after |
|---|---|---|---|---|
| computing: workers, with forks and imports | 13.5 (19) | 14 (23) | 23 (30) | 16 (26) |
| computing: the node | 3.2 (5) | 13 (17) | 9 (13) | 8 (12) |
| sending: all other CPU, which is mostly the tunnels | 8 (13) | 21 (32) | 20 (29) | 14 (22) |
| taken by the host | 2 (2) | 11 (16) | 5 (10) | 3 (3) |
| on disk | 0.0 | 0.2 | 0.0 | 0.0 |
| waiting, with no task | 41 (34) | 1 (0) | 1 (0) | 21 (8) |
| waiting, with tasks that await a result | 30 (22) | 0 | 0 | 35 (23) |
| waiting, with tasks in the queue | 2 (4) | 40 (12) | 42 (19) | 3 (5) |

In the day the batch's sleeps always fill the queue, so that last row is mostly idle time. An idle second is put down to what the node had at its end. The sampling and the voters are in these figures.

## What the first run found

- **Tables alone collapsed the cluster.** In the day, the backlog grew each cell to 40 to 88 nodes, and one to 152. Those got tasks before the table, and forked for each. With no batch there were 73,000 new processes in 25 s, and 6,500 tasks/s were done. The model had shown none of it, as its links and forks were too cheap.
- **The batch alone** made job p99 nine times as long. I had blamed it for the tables' collapse too, through the rule that grows a cell which others hold back. The run with no batch disproved that.
- **Messages rose from 1.5 to 8.5 packets a task,** and links from 80 to 400 a node. I set out to mend that, but it followed from the wide cells. It is now 2.1 packets in the day, and 4.4 in the deploy.
- **A lost zone** was nearly mended by cells: 977 ms in the worst second, where [an earlier build](1221-far-neighbours-in-a-full-cluster.md) had a p99 of 11 s.
- **32 machines** received each table once, but six side by side, so every job waited about 28 s. Their checker passed, with 82 pauses and 8,748 values. After the power cut all 2,342 confirmed jobs were there, and the 2,323 confirmed results were the same.

## Large nodes, and 2,000 joiners

Both had the build of *after*, and ran once.

| 12 nodes of eight cores, and 12 clients | tasks/s | job p50; p99, ms | `into` p99; `follow` p99 |
|---|---|---|---|
| typical tasks, closed loop of about 85 jobs | 38,200 | 36; 83 | |
| short tasks, closed loop of 384 jobs | 170,200, or 3,627 for each core that was used | 38; 80 | |
| typical tasks and 60 sessions | 16,000 | 22; 64 | 40; 77 |
| that, with the batch, checkouts and 12 tables | 16,000 | 36; 4,181, and under 100 from 12 s after the first job | 63; 98 |

Large nodes behave, but neither closed loop was saturation. Two shards of the first began while nodes still joined, and so took too small a depth. The second used only 47 of 96 cores, and I did not trace why.

**2,016 nodes joined in 13 s,** with half in after 7 s and nine tenths after 12. None was evicted in two minutes, where [an earlier build](1222-two-thousand-joiners.md) took 176 s and evicted 226.
The voters had two cores here and one then, and there was no load. The leader was 80% busy for 10 s. Afterwards voters were mostly 20 to 45% busy, and up to 77% in single spans of 5 s.

## The checker's verdict on 476

**It failed,** with 80 pauses and 2,958 values compared. These are all its broken rows.

| rule | job | what it waited for |
|---|---|---|
| `no_stop_comes_late`, twice | engineer11-2102-4 | `rate`, to start on n6, for over 10 s before the cut |
| `no_stop_comes_late` | engineer4-2095-4 | A first stop, for over 5 s before the cut. I did not read its timeline |
| `no_stop_fails_to_come`, three times | engineer5-2096-2, engineer1-2092-2, engineer2-2093-4 | A child that was pinned to n6, and had not begun when the engineer gave up |

The checker pins tasks to 13 nodes, of which five are the first voters. n6 had no idle time for over a minute, ended two tasks a second, and had up to 67 queued.
That is the price of 2841, which puts a voter's tasks behind its heartbeats: saving now resumes in time, and pinned tasks starve. Runs before that change [also missed stops](1220-five-hundred-machines.md#every-verdict). The check was not changed or repeated.

On one host, the last build passed the fault run on 12 nodes, which is enough for cells: `--seeds 9301 --nodes 12 --episodes 10`, with 14 faults, 79 pauses and 8,813 values.

## What stands in the way

- **A table's bytes.** While they came, machines took in 25 MB a second and were 38% idle. A chain goes at the pace of its slowest member, and some members are in two chains or import pandas. Jobs could go to those that have the table sooner if pieces took several paths.
- **The backlog.** The cluster worked it off at 80,000 tasks a second, twice the load, so catching up takes as long again as the table.
- **Eight nodes for a client.** Machines are 28% busy, and p99 is 2.7 times the limit. A job cannot use an idle machine outside its cell.
- **Packets.** The tunnels and the node take nearly as much CPU as the tasks, at 1.4 packets a task.
- **Imports.** A first step with a checkout waits for pandas on a busy core.

## Mistakes

- The first timetable played the zone after the deploy, whose backlog spoiled it.
- The history was packed only after the last phase. That one never ended, so the first clean zone has no verdict.
- I started the second cluster before its build was ready, and it stood idle for two and a half minutes.
