# Where a step's time goes, and five crossings for `into`

Subject: Scale

**Problem.** On 32 real machines of one core, 20% busy and 2 ms apart, an expression took 4 ms, a `next` 12, an `into` 19 and a `follow` 20, at the median. `into` had a p99 of 55 ms, against an aim of 25.

## The account

[A patch](2801-probes.patch) logs each debugging message as it is written and read, with the thread's CPU time. These are two steps from one run of a development build, with four saturated nodes and 15 sessions on four cores of a busy host.
The probes add to every figure.

| part of an `into`, ms | the median of 38 | of which CPU on the path | what it waited for |
|---|---|---|---|
| the command, until the paused worker has it | 6.5 | about 1 | the node, behind production's worker, for 4 ms |
| the line, until the child is sent | 6.8 | about 3 | the node again |
| until the child's worker has it | 3.8 | about 1 | the other node |
| that worker's first task, until it pauses | 13.4 | 4.1 | its core, twice |
| until the session has the stop | 1.0 | | |
| the locals | 3.4 | about 1 | |
| all | 34.8 | | |

Its six slowest steps, of 43 to 80 ms, were all but one in the run's first 1.4 s, while the sessions' workers started. With 16 nodes, the slowest commands waited 0.5 to 1 s for [a fork server](2800-sessions-started-fork-servers.md).

So on one saturated host a step is mostly waits for a core, about thirty in a row. Between machines it is crossings, at 2 ms each with their wake-ups, and the first task in a new worker.

| crossings in a row | before | now | the least |
|---|---|---|---|
| `next` | 4 | 4 | 4 |
| `into` | 7 | 5 | 5: the command, the task, the stop, and two for the locals |
| `follow` to a `get` | 7 | 7 | 6 |
| `follow` to an argument | 10 | 10 | 9 |

## What changed

**The owner vouches for the child.** A stop is shown only once its hold has passed every ancestor, so the child's node sent a probe to the owner and waited for the answer.
[99](99-crossings-in-a-step.md) did not build this, as the stop could be shown before the owner had the child's hold. But the owner already stopped the timers above a child that a step is on its way to. That only ended too soon, with the step.
Now it takes the child's first report for granted, and the child always sends one. If the parent's own hold is known to have passed, the owner says so behind the `Run`.
A retry, an actor's work, and a step that has run for over 30 ms probe as before. The probe ran beside the worker's start, so the gain is a round trip less that start.

**A step's worker gets ready.** It had imported the task's modules ahead, and left three things to its first task: the check of preloaded libraries, which reads the stamp of each of their files, the tape's stand-ins, and the clock.
They now follow the import. Their CPU is moved, not saved.

Six idle nodes ran behind a proxy that delayed each link by 1.5 ms. One engineer with a pandas checkout played two rounds in each of 12 sessions. These are development builds on four cores of a busy host, which ran in turn.

| median `into` in each run, ms | before | after |
|---|---|---|
| in a warm worker, which only the first change affects | 26.4, 29.7 | 20.0, 19.2 |
| a session's first, which both affect | 34.4, 50.9 | 35.4, 21.0 |

The second row is too noisy to show the second change. By the probes, the work that it moves was 5.6 to 6.3 ms of CPU with pandas, less the loading of the function. Real machines were not measured again.

## What stays

- **Locals are a round trip,** which is half of a `next`. They could come with the stop. But any use of a stop whose machine is lost must raise `MachineLost`, and only a question that leaves after the call can tell.
- **`follow` arms before it moves, and its reader claims,** for the reasons in 99. The session could arm the result itself, for one crossing and a second way to arm. Not built.
- **Priorities** gain little ([2802](2802-no-priority-for-debug-workers.md)).

**Tests.** `crates/sim/src/scenes/landings.rs`.
