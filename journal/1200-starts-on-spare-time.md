# Starts on spare CPU time: built, and no gain

Subject: Speed and its measurement

**Problem.** Beside 60 sessions production's p99 was 3.5% higher (2.2 to 4.9), and 15 to 129% higher when all began together. A cold session [takes 0.2 core-seconds](1201-where-a-sessions-cpu-goes.md), with no one large part. So I tried to hide it.

## The design

Earlier trials of `SCHED_IDLE` took the p99 of `into` to half a second or more. [The patch](1200-starts-on-spare-time.patch) bounds that wait, and has its tests.

- The node gives a new debug worker `SCHED_IDLE`, and again as its session ends.
- The node takes that back after 100 ms, or at once when a step waits for the worker. A starved worker could not keep the time.
- The worker takes it back before it calls a task, for the threads and subprocesses of its imports too.
- It is off where a thread cannot come back, which takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20.

## Figures

A quiet 32-core AMD EPYC virtual machine ran one release build with [switches](1200-switches.patch), so that the variants took turns on one cluster. That had 16 nodes on 16 cores. Sixty engineers had a checkout with pandas each, and every answer was checked.

**Spread starts.** These are 32 turns of the slices of `benchmarks/sessions.py`, at 34,000 tasks a second, with 12.5 new sessions a second. No root is taken. Undebugged, p50 was 10.2 ms and p99 25.6.

| on spare time | production's p99, % | p50, % | first breakpoint p50, ms | first `follow` p99, ms |
|---|---|---|---|---|
| nothing | +27 (17 to 39) | +24 (18 to 30) | 75 | 57 |
| the start | +31 (22 to 42) | +28 (24 to 33) | 88 | 84 |
| the exit | +30 (20 to 41) | +27 (22 to 32) | 75 | 57 |
| both | +32 (22 to 42) | +31 (26 to 37) | 86 | 77 |
| both, and the server's fork | +37 (26 to 50) | +34 (27 to 40) | 83 | 83 |
| both, for up to 1 s | +37 (25 to 49) | +35 (29 to 42) | 88 | 83 |

The first row comes to 1.9% at a session a minute for each engineer.

**All sixty at once.** Five runs of `hopstep bench --beside checkouts`, of 6 s each, in a shuffled order. Times are in ms.

| variant | job p99 | `into` p99 |
|---|---|---|
| the same jobs, undebugged | 81, 191, 74, 47, 55 | |
| sessions | 81, 98, 116, 75, 85 | 44, 40, 53, 39, 67 |
| starts and exits on spare time | 68, 114, 94, 62, 158 | 44, 53, 31, 36, 75 |
| and paced: a node brings back one worker in 100 ms | 233, 187, 71, 303, 101 | 138, 69, 35, 101, 63 |

Undebugged checkouts fork workers too, and their runs differ fourfold. Such runs cannot resolve 3%.

**Choice.** No variant helped production, most slowed the engineer, and all need a privilege. None was committed.

## Wrong guesses

- **That production waits for a core behind a start.** If so, the lowest priority would have helped. It delayed the first breakpoint by only 13 ms, so there was spare time, and production's median rose as much as its tail.
- **That two nodes on a busy host could show it.** There the same slices gave +14% (-5 to 37) for the patch, against +39% (10 to 76).

Two explanations remain, and neither is proved.

1. A virtual core may be half of a real one, so spare time is not free.
2. `hopstep up` gives each node a session of its own, and Linux's autogroups share a core between sessions before they look at policies. A loop that works 0.7 ms in each 1 had a p99 of 7.2 ms beside a spinner. Beside a `SCHED_IDLE` spinner it had 1.4 to 2.1, but 7.1 to 7.3 if that was alone in another session, and 1.6 to 3.7 if that session also kept another core busy.

The second does not apply to a node with a machine of its own. So the patch is worth a run on real machines with whole cores.
