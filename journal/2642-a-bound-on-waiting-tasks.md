# A bound on the tasks that wait

Subject: Scale

**Problem.** Each waiting task has a process, and past about twelve for a core every task slows. Four clients that each began to share a table made 1,862 processes on eight nodes of one slot, and a client with no table waited 3.8 s.

**Cause.** [A busy node keeps to four young jobs](171-a-storm-of-forks.md), but a node whose tasks all wait for a value is idle. It started a job every 10 ms, and each job was 16 tasks that came to wait.
On a busy node a job counted for only 2 s, so once jobs took longer, four more started each second.

## Options

| option | verdict |
|---|---|
| Twelve waiting tasks for a slot, always | A thousand jobs that each wait a second for an actor would take forty times as long, on an idle node. Not built. |
| Hold back parents at any depth | The one that is held may be what all the others wait for. Not built. |
| The client keeps a window of jobs ([1150](1150-a-slow-start-for-tables.md)) | It covers only that client's own values of 16 MiB or more, and slows a burst afterwards. It is gone. |
| **Twelve, while more jobs would get no more done** | Chosen. |

A node takes that to be so while it has used nine tenths of its slots, or while one of that client's large values is arriving. Only a job's top-level task is held back, and only if its client has its share of the waiting tasks.

Nothing may wait for ever, as a held job can be the one that the others need, through an actor or a file.

- A job that a live task awaits starts at once.
- A task counts for the first 10 s after it blocks. One that sleeps for longer slows nobody.
- A full slot still starts a job each second, and the clients take turns.
- An arriving value holds a job for at most 60 s, and holds none that has a deadline.
- Paused tasks, those that wait for them, actors and tasks that share a process are not counted.

## Measured

Development builds on four cores of a busy host, one run each. Eight nodes at 55 Mbit/s, and four clients with 17 MB each, so the tables need 10 s at least.

| build | processes | job p50 in the first and second 10 s | slowest job of the client with no table |
|---|---|---|---|
| before | 1,862 | 20.0 and 9.8 s | 3.8 s |
| the bound | 1,014 | 14.5 and 3.5 s | 4.5 s |
| with the next paragraph's mend, and [paced copies](2641-a-value-comes-once.md) | 304 | 12.1 and 3.5 s | 1.4 s |
| with cells, and no window at the client | 581 | 9.6 and 0.5 s | 0.9 s |

**What I missed.** A node where nothing has moved for a second starts one deferred task regardless, so each node still took a job every second. The scene showed it, as 31 jobs where I expected 12. That rule now leaves a held job alone, as the hold ends by itself.

In the last row half of the processes came after the tables had, as the backlog cleared on nodes that were not full.

**Cost.** On a node that another client keeps full, 100 jobs that all wait for the last take up to a minute and a half to start on one slot, where they took 25 s. Both times are reckoned.
Saturation did not fall. Three alternate pairs of a closed loop of short tasks, on four nodes, gave 17,400, 14,800 and 14,000 tasks/s before, and 17,800, 17,000 and 17,100 after, with other changes in between.
In a rush of five times, 91% of saturation ended in time before and 83% after, in one pair. Saturation was found 8% higher in the second, and the work done differed by 2%.

**Left.** An idle node whose parents wait for a silent zone, or for an actor, is bounded only as before, at 512.

**Tests.** `crates/sim/src/scenes/intake.rs`.
