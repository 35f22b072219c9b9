# Measuring 0.7.0

Subject: Speed and its measurement

The build is c717e058, from `pip install .`. Each set ran on a new virtual machine of 32 AMD EPYC cores that ran nothing else, with Python 3.11.7. [The manual](../docs/benchmarks.md) has the commands and the medians. Every answer and landing was right.

## The missed aims

| aim | result | what was tried | what stands in the way |
|---|---|---|---|
| 3% with no session, in time | Met for the throughput of short tasks, and of empty ones before any session. Otherwise not shown | [One gate](2720-one-gate.md), [a client that forgets its sessions](2863-a-client-forgets-its-sessions.md), and [new copies for each round](#the-controls-bias). Two runtimes in one binary were not built | A round's p99 differs from its twin's by a factor of two. See below |
| 0.7% of instructions | Missed: about 2%. Not counted again here | The gate | [Larger records, the launch's digest and a byte in each message](2720-one-gate.md#what-stands-in-the-way) |
| 3% of p99 beside 60 sessions | Missed for a burst, and for commands with cold starts. Not shown for commands alone or standing pauses | [Fewer fork servers](2800-sessions-started-fork-servers.md), [a scheduling group for each debug worker](2722-a-session-for-each-debug-worker.md), [priorities](2802-no-priority-for-debug-workers.md) | Stops and new sessions start processes on production's own cores. Which part costs most was not profiled |
| 1.35 times 0.6.0 | Missed: 1.24 | [Fewer copies, huge pages and a new profile](2860-where-a-tasks-cpu-goes.md) | [The roofline](2860-where-a-tasks-cpu-goes.md#the-roofline) is about 1.24 while a waiting parent has a process that goes cold |
| Twice Charm4py | Met as 16 nodes. Missed as 4: 1.6 | The same | The next row |
| One node of 32 slots | Missed: 0.64 | [A lease on each core, and priorities](2881-what-limits-a-large-node.md) | One loop decides for all slots, and 13 cores idle |

## The Kestrel run

The older build ran first in each pair. Times are p99, in ms.

| seed | build | tasks/s per core | job | `into` | `follow` | `next` | breakpoint | counts |
|---|---|---|---|---|---|---|---|---|
| 48101 | 0.6.0 | 3,309 | 80.0 | 51.5 | 35.3 | 14.6 | 83 | no |
| | 0.7.0 | 3,842 | 72.7 | 24.2 | 22.5 | 11.9 | 95 | yes |
| 48102 | 0.6.0 | 3,476 | 70.0 | 33.9 | 33.9 | 14.7 | 91 | yes |
| | 0.7.0 | 4,078 | 64.5 | 23.4 | 20.7 | 16.3 | 160 | yes |
| 48103 | 0.6.0 | 3,530 | 71.3 | 41.0 | 31.3 | 18.8 | 80 | yes |
| | 0.7.0 | 4,560 | 58.8 | 18.7 | 22.4 | 13.3 | 75 | yes |
| 48104 | 0.6.0 | 3,508 | 68.5 | 37.9 | 30.8 | 13.9 | 76 | yes |
| | 0.7.0 | 4,703 | 55.6 | 24.6 | 20.4 | 13.4 | 239 | yes |
| 48105 | 0.6.0 | 3,851 | 64.0 | 35.2 | 29.8 | 14.5 | 82 | yes |
| | 0.7.0 | 4,895 | 53.0 | 19.5 | 19.6 | 12.6 | 183 | yes |
| 48106 | 0.6.0 | 3,965 | 57.4 | 42.5 | 25.1 | 13.0 | 95 | yes |
| | 0.7.0 | 4,800 | 50.3 | 16.9 | 18.2 | 11.6 | 77 | yes |
| 48401, on a second host | 2f2ddee | 2,304 | 94.8 | 50.9 | 29.9 | 15.7 | 82 | no |
| | 0.7.0 | 3,620 | 77.3 | 21.0 | 19.7 | 11.3 | 181 | yes |
| 48402 | 2f2ddee | 2,209 | 100.7 | 51.9 | 46.4 | 19.1 | 86 | no |
| | 0.7.0 | 3,635 | 72.3 | 20.0 | 21.9 | 12.4 | 118 | yes |
| 48403 | 2f2ddee | 2,396 | 94.1 | 33.6 | 36.2 | 13.6 | 66 | yes |
| | 0.7.0 | 3,846 | 67.0 | 20.3 | 24.9 | 14.2 | 164 | yes |

The ratio of the medians is 1.32 against 0.6.0. The manual gives the median pair, 1.24, as the host sped up by a fifth. The baseline sent 92% of children to another node, and 0.7.0 sends 57%.

## Other runs

| each run | first host | second host |
|---|---|---|
| Empty nested tasks, thousands a second: 16 nodes of one slot | 310; 369; 380 | 322; 330; 317 |
| 4 nodes of 4 slots | 213; 219; 232 | |
| Charm4py, with 64 jobs in flight | 122; 140; 162 | 133; 132; 139 |
| Charm4py, with 256, as hopstep had | | 130; 153; 129 |
| Ray, tuned, with 8 | 3.5; 3.7; 3.8 | |
| Kestrel on one node of 32 slots, thousands a second | 59.1; 55.6; 66.9, on 18 to 19 cores | |
| On 32 nodes of one | 97.8; 87.4; 101.4, on 27 to 30 | |
| A rush: in time, as a share of saturation | 1.05; 1.12; 1.01 | |
| Its last late job, seconds after it | 1.5; 1.3; 1.6 | |

As 16 nodes, each run did 2.2 to 2.6 times the better Charm4py run beside it. A rush's share is over 1 because the short search for saturation found less than the rush then did.
The sessions' run had `--seed 48601`, and the hosts kept it waiting for 1% of its CPU time.

Beside all three neighbours, on a third host with seeds 48901 to 48903, job p99 was 134, 140 and 121 ms. `into` had 321, 146 and 336, `follow` 32, 62 and 213, and the batch did 314 tasks a second.
[0.4.0](3100-the-manuals-figures-of-earlier-builds.md#beside-three-neighbours) had a job p99 of 90 and an `into` p99 of 601. The two did not run in turn, and the cause of the slower jobs was not looked for.

## Every feature

`wide.py --seed 48951` ran once, on 16 cores of a fourth host, and all its cases passed. No older build ran in turn, and **none of these gaps was mended.**

| gap | figure | what is known |
|---|---|---|
| A client calls the decorated function that its tasks use, or changes a global that they read | 36 and 46 ms a task, against 0.84 | Each launch needs a new process. [A warning now names the state](2882-a-process-for-each-launch.md) |
| A recursion | 7.0 ms a level, and a chain of arguments 0.19 | [It was 6.4](1211-every-feature-timed.md). Each waiting task has a process |
| Saved jobs a second, from one client and from eight | 5,059 and 9,042 | [0.3.0 did](3100-the-manuals-figures-of-earlier-builds.md#each-feature) 7,290 and 27,690, with `--scale 2`, on another host and disk. Here the case ran last on a cluster that the others had used. The cause was not looked for |
| Parents that use `await` or `gather` | 11.4 and 11.2 µs a task, against 4.9 with `get` | [As in 0.6.0](1212-measuring-0.6.0.md#async-parents) |
| An instance of a script's class, there and back | 510 µs | It was 608 |
| A file that is written and read in a copy | 3.0 ms, against 0.33 in production | Not profiled |

A label adds 0.3 µs to a task's 5.0, and a catch that does not match adds 0.6 to 4.4. A copy reaches its stop in 52 ms, or 217 with a million items. `back` takes 19 to 20 ms, and a retry of a saved job 6.

## The control's bias

[The control had been 2 to 3% behind its twin](2720-one-gate.md#in-time), twice. Four things were the same in every round, so no interval included them:

- The control's files were copied, and the others' were written by `pip`. Each build's pages stayed where the kernel first put them.
- Paths had different lengths.
- Two series shared the files of the build with the debugger, and so its lines in the cache.
- Every set began at seed 0, and so repeated the last one's orders of play.

Now each round gives each series a new copy of its build, under a name of one digit, and `--seed` picks the first round. The load, the checks and the verdict are as they were. What a copy's place costs is now noise within the interval, and so the method is no less strict.

With that, 72 rounds of empty tasks from seed 485000 put the control at -0.1% (-2.2 to +2.1). That agrees with no bias, but does not exclude the old one. The four were not tried apart, and the old method did not run in turn.

On a third host, 32 rounds of short tasks from seed 487000 put it at +0.3% (-1.6 to +2.2), and 16 of typical ones from 488000 at -2.1% (-5.3 to +1.3). Each ran for a time that was set beforehand.
The control's median latency on typical tasks was 9.4% (2.3 to 17.0) over its twin's. That is one of nine such intervals.

The copies are 2.7 GB for eight rounds. Those take 95 s, of which 42 are slices. I blamed the disk, and gave the third host `TMPDIR=/dev/shm`, but they took as long there.

**Latency cannot be shown this way.** On empty tasks, the logarithm of one round's ratio of p99s has a standard deviation of 0.7. An interval of ±3% would take about 2,000 rounds. On short tasks it is 0.24, which takes about 250. By the effect of 10% more load, their cost in throughput comes to +1.4% (-1.8 to +6.9) of p99.
