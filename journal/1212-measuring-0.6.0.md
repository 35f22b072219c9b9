# Measuring 0.6.0, and why aims are missed

Subject: Speed and its measurement

2f2ddee, 208998b0 (0.5.0) and 5ab6374b were each installed by `pip install .`, on an idle virtual machine with 32 EPYC cores. They ran in turn, the oldest first, for three rounds. [The manual](3100-the-manuals-figures-of-earlier-builds.md#figures) has the commands. No check failed, and no run is left out.

The machine's host was not idle. Its cores waited for 51, 67 and 100 s in all in the three rounds, of about five minutes each. The same task code took from 129 to 204 µs. [An earlier run](1183-the-release-builds-side-by-side.md) on a faster host gave 73,000 tasks a second, and the same gain.

| each round | 2f2ddee | 0.5.0 | 5ab6374b |
|---|---|---|---|
| Short: tasks/s per core | 2,213; 2,314; 2,025 | 2,815; 3,001; 3,192 | 3,273; 3,749; 3,901 |
| CPU in task code, % | 39.6; 39.5; 37.3 | 51.2; 51.2; 52.1 | 59.0; 59.7; 59.8 |
| slowest job, ms | 199; 146; 353 | 135; 189; 138 | 151; 112; 104 |
| `into` p99, ms | 43; 41; 74 | 35; 55; 38 | 35; 27; 24 |
| `next` p99, ms | 18; 24; 65 | 20; 15; 18 | 24; 21; 22 |
| a breakpoint's p99, ms | 72; 80; 145 | 92; 121; 102 | 102; 90; 88 |
| Typical: tasks/s per core | 376; 414; 381 | 382; 520; 490 | 432; 592; 503 |
| CPU in task code, % | 68.6; 70.8; 68.5 | 72.5; 75.4; 74.8 | 77.2; 79.1; 79.4 |
| One node of 32, thousands of tasks/s | | 45.1; 48.4; 40.9 | 82.5; 80.7; 63.9 |
| 32 nodes | | 82.6; 90.4; 69.7 | 108.5; 97.2; 89.9 |
| Empty nested tasks | | 150; 180; 153 | 194; 227; 200 |
| Launches | | 104; 153; 102 | 761; 744; 941 |
| Parents with `get`, µs a task | | 9.2; 7.0; 8.3 | 5.8; 6.4; 6.0 |
| with `await` | | 40.1; 35.0; 29.3 | 13.4; 24.5; 13.1 |
| with `gather` | | 28.2; 26.2; 28.0 | 11.6; 24.7; 13.5 |

By the share in task code, which drift hardly moves, the gain over 0.5.0 is 1.15 to 1.17 on short tasks, and 1.05 to 1.06 on typical ones. `next` was slower than 0.5.0's in all three pairs of short tasks.
The optimiser's profile was that of 8c97a8d8, so functions that had changed since had none.

## The aims

| aim | result | what was tried | what stands in the way |
|---|---|---|---|
| Every Kestrel run counts | Met: 6 of 6 | | |
| A step's p99 of 25 ms | **Missed**: 28 to 35 for the slowest kind (22 to 28 in [later runs](1203-what-sessions-cost-in-the-end.md)) | [Fewer starts](1111-what-a-session-starts.md), and after these runs [an alert node](1202-an-alert-node-after-all.md), which mends `follow` | The slowest `into` is mostly a session's first, which waits for a fork on a full core |
| Production's p99 within 3% beside sessions | [Measured apart](3100-the-manuals-figures-of-earlier-builds.md#what-sessions-cost) | [Priorities](1200-starts-on-spare-time.md), and [less CPU for a start](1201-where-a-sessions-cpu-goes.md) | A cold session takes 0.2 core-seconds, with no one large part |
| With no session: 3%, and 0.7% of instructions | **Missed** on empty tasks, and not shown on short ones | [A gate for each hook](1121-gating-hooks-on-each-record.md) | [Many small inlined costs](1210-the-cost-with-no-session.md#what-stands-in-the-way-on-empty-tasks), and the digests that a later attach needs |
| 1.35 times the tasks per core | **Missed**: 1.22 | [Fewer cold objects](1132-fewer-cold-objects.md), [fewer wake-ups](1141-fewer-wake-ups.md), [a profile](1182-a-profile-that-pip-install-uses.md) | It takes 69% in task code. A task still costs about one switch of process, after which all code runs cold, and the profile is flat |
| One node: 2.5 times, and level with small ones | **Missed**: 1.67, and 0.76 | [Ring threads](1100-one-node-on-many-cores.md) | One thread decides for all slots. And 2.5 times is 113,000 a second, which 32 nodes do not reach with every core |
| Empty tasks: 3 times, and 130 times Ray | **Missed**: 1.3, and 50. Charm4py was not run | The same as for Kestrel | The same switches. 0.3.0 had that rate because waiting parents shared a process |
| `async` parents at 0.8 | **Missed**: 0.44 | [A loop that sleeps on the ring](1131-an-await-with-no-other-thread.md) | See below |
| 5 times the launches | Met: 4.9 to 9.2 times, with a median of 7.3 | [Native checks](1013-what-a-launch-costs.md), and [that of `decimal`](1211-every-feature-timed.md#the-check-of-decimal) | Only for a burst. With their results read, 100,000 take 0.55 s |

## `async` parents

[1131](1131-an-await-with-no-other-thread.md) put a parent that awaits each ref at 0.9 of a plain one, by CPU on a busy host. By throughput on this one it is 0.44, and no better than `gather`. Either kind can wake for each child, where a `get` of a list wakes once.

asyncio has a floor of its own. With no hopstep, no selector and warm caches, a task that does nothing takes 10 µs, one that awaits three futures 31, and one that gathers them 65.
Four such parents in 13 tasks add 20 µs to each task, and more when they run cold.

A node could hold the replies until all children have ended, as it does for `get`s. I did not build that: the node cannot tell `gather` from a wait for the first, nor see the loop's timeouts.

## Through a kill

[One run on a busy host](1141-fewer-wake-ups.md#what-it-costs-elsewhere) had given a job p99 of 294 ms against 157. It does not hold. These are six pairs with new seeds, on another idle machine. The three shapes ran at once, on cores of their own.

| job p99, ms | 0.5.0 | ee90e72a |
|---|---|---|
| 4 nodes, closed loop | 309, 279, 211, 399, 206, 192 | 264, 286, 193, 244, 167, 133 |
| 16 nodes, closed loop | 86, 88, 85, 88, 68, 69 | 77, 78, 79, 76, 54, 75 |
| 4 nodes of 2 slots, 12,000 tasks/s | 23, 31, 47, 29, 20, 25 | 21, 23, 20, 21, 16, 21 |

The new build had the lower p99 in 16 pairs of 18. On four nodes one build's runs differ twofold, which covers the old pair. One run of 5ab6374b on 16 nodes gave 74.

## A rush

One run of `--rush 5 --duration 10` on 16 nodes had only 16% of saturation end in time, where three nodes have about all of it. Yet the jobs that were not dropped came to 51,700 tasks a second, and their median time was 4 s from when they were due.
A job is dropped 1 s after its launch, so most of that passed before the launch or after the result. I infer that the one generator, which shared the 16 cores, could not launch and collect some 18,000 jobs a second.

So I timed the generator on three nodes of a busy host. At `--rush 5` it launched no job more than 40 ms late, and 84% of saturation ended in time.
At `--rush 35`, which is 16,000 jobs a second, its median launch was 2.1 s late, and 7% ended in time. That is the same picture. The 16 nodes were not run again with more generators, so what they would do is not known.
