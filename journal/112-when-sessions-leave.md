# When sessions leave

Subject: Attach, catch and a session's life

## The problem

Beside sixty sessions, production's p99 was 19% higher, and I blamed their cold start. But split by second, the last second of a run was as bad as the
first. An engineer leaves when the next command would fall after the run, so all sixty leave in its last few seconds.

A session's end killed its debug workers, and the sessions that remained forked them again. Each node also told every other session that it had lost touch
with the one that had said goodbye.

## Options

| option | verdict |
|---|---|
| Leave every worker to the reaper | One engineer's next session would meet the last one's module globals, and the memory would stay for a minute. Not built. |
| Keep them while other sessions are on the node, then kill them all | The last session to leave would end about forty processes on each node at once. Not built. |
| **The same, but end them 20 ms apart** (e77bc99) | Chosen. They take no task meanwhile, so a lone engineer's next session starts fresh, as before. |

They wait in a lane that has no session, as what runs on in them is unmarked and must not meet marked work. No session hears of another's goodbye.

## Measured

Alternated runs of 15 s with short tasks, as 4 nodes of 3 slots on 12 cores that nothing else used. The host's other cores were busy, and a core's speed drifted
by a third. Each cell has four runs, in ms. "Before" is 8200e08. The first table's "after" still let a new session take a worker that was due to end.

| 34,000 tasks/s | job p99 | in the first second | in the last | `into` p99 | `follow` p99 |
|---|---|---|---|---|---|
| before | 69, 54, 123, 84 | 40, 60, 181, 125 | 130, 82, 107, 101 | 24, 23, 38, 28 | 29, 24, 36, 31 |
| after | 24, 34, 71, 73 | 37, 42, 97, 122 | 16, 17, 56, 39 | 12, 18, 26, 24 | 15, 18, 31, 23 |
| `--undebugged` | 16, 18, 44, 27 | 17, 21, 34, 22 | 15, 18, 48, 22 | | |

| 30,000 tasks/s, about 70% | job p99 | in the first second | in the last | `into` p99 | `follow` p99 |
|---|---|---|---|---|---|
| before | 31, 36, 20, 29 | 30, 42, 20, 50 | 54, 48, 26, 35 | 18, 17, 9, 15 | 23, 17, 15, 14 |
| after | 26, 35, 27, 28 | 28, 48, 43, 52 | 26, 23, 20, 20 | 16, 15, 16, 15 | 21, 13, 14, 16 |
| `--undebugged` | 20, 21, 19, 19 | 15, 16, 19, 18 | 20, 20, 18, 16 | | |

The last second is mended. At 70% the whole run's p99 hardly moved, as the first second now sets it. At saturation, sessions still took 7, 9, 14 and 7% of
the cores in task code, and no gain showed there. So on a cluster this small, neither 3% nor steps of 10 ms are reached.

## Where the rest goes

CPU time by thread, from `/proc`. The first column had no production beside it, and the second is one pair of saturated runs of 8 s, before the change.

| beyond `--undebugged` | first 3.3 s, ms | later, ms a second |
|---|---|---|
| about 150 debug workers: 9 ms and 1,000 page faults each, with the fork | 1,140 | 70 |
| nodes | 460 | 140, and more for each task |
| sessions' threads, the engineers' programs and their clients | 320 | 100 |

A profile of the nodes is flat. `malloc` is about 55 ms a second dearer, idle workers' rings take 25, and the hooks on production's tasks under 15. A round of
four commands is about 150 packets, of which two fifths are acknowledgements, receipts and pings. Acknowledging a shortcut's data on the shortcut (e09ced1)
took all packets from 2,240 to 2,035 a second, in one pair of runs.

The forks are near their least, since a stop two or three tasks deep keeps as many processes.

## What did not help the first second

A trace of the scheduler showed workers that are [tied to a core](77-a-worker-keeps-to-one-core.md) waiting over 1 ms behind new debug workers, while other cores
were idle. Each variant was a switch in one build, never committed. Three runs of 4 s at 36,000 tasks a second:

| variant | job p99 in the first second, ms |
|---|---|
| `--undebugged` | 23, 22, 18 |
| as it is | 54, 69, 38 |
| an idle worker lets go of its core | 52, 36, 56 |
| an idle worker may preempt, and debug workers have 20 ms slices | 38, 48, 39 |
| debug workers at nice 19 | 66, 49, 27 |
| slices of 0.1 ms for nodes and debug workers | 38, 46, 25 |
| slices of 0.3 ms for nodes | 44, 37, 37 |
| a new worker sleeps for an instant before each import | 39, 36, 32 |

The rows differ no more than the cores' speed did: the two worst runs "as it is" fell in slow spells, and the last row in fast ones. That second needs over a core
and a half more, on cores that are three quarters full. Warming the fork server, filling the holes in its heap and making the output streams before the fork
each left a worker's page faults at 1,010 to 1,090.

## A regression that was not found

Three pairs on 16 cores had put 8cd202b 3 to 8% below 0.2.0 in tasks a second per core. The suspects were spares and shortcuts. Both versions fork as many
workers (152 and 155, with 0a84c82), and the shortcuts' handshakes cost about 0.2 s of CPU in a run. In seven saturated pairs on 12 cores, the newer code was at -5, +2, -13,
-5, 0, -3 and +5%. Its share of CPU in task code, which drifts less, had the same median within half a point. So a loss of a few percent is neither shown nor ruled out.
