# A client forgets its sessions

Subject: Scale

**Problem.** After a session, an empty task took 3.1% more instructions than with no debugger, against 2.0% before one. Its median latency was [10% higher](2720-one-gate.md#in-time).

**Cause.** Only the client that had held the session differed, in two ways. Its agent kept a record for the client's own code, so it never slept, and each launch and wait took the slow side of the hooks.
And each wait made a system call for its thread's id, and sent a message to say whether [it followed another](563-a-clients-next-deadline.md) on that thread.
[An earlier fix](1210-the-cost-with-no-session.md) left both, as a result that a pause made late can be read after the detach.

## The design

- **The record goes once nothing is left that a pause has touched:** no session, no other record, no ordered wait and no watched object. A wait with no lag to inherit checks that. The record is made on demand, so the client is then as one that never had a session.
  The search of the objects stops at the first that is watched, and is repeated only when that has gone.
- **The agent says when a wait may end late** (`MayEndLate`), ahead of its reply. Only the next wait then reports its thread. Threads are told apart by a count of waits, which takes no system call.

| option | verdict |
|---|---|
| Drop the record at the detach | A later wait for the late result would meet a deadline that it should miss |
| Drop it after a minute | The same, a minute later |
| A flag in every wait, for "same thread" | Every wait of every task would carry it |
| Tell threads apart by `pthread_self` | A new thread gets the id of one that has just ended |

**A client that still holds a ref to a debugged result keeps its record**, and the slow side of the hooks.

## Counts

Instructions for each empty task under Callgrind, in single runs of optimised builds with no LTO. The two parts were not counted apart.

| the client's | never had a session | after one |
|---|---|---|
| before | 6,875 | 7,188 |
| after | 6,391 | 6,397 |

No function of the node or the workers differs after a session by more than the number of wake-ups explains.

`make instructions` ran on a quiet host, with `--jobs 100`. The earlier figures are 2720's, from another host.

| over the build with no debugger | instructions, before | after | data misses, before | after |
|---|---|---|---|---|
| the control | +0.06% | +0.02% | -0.5% | -2.2% |
| no session | +2.0% | +2.17% | +1.1% | +2.4% |
| after a session | +3.1% | **+2.20%** | +4.1% | **+2.2%** |
| beside a pause | +4.8% | +4.04% | +7.2% | **+10.7%** |

So a session leaves nothing that this can count. **The aim of 0.7% is missed, and nothing was timed.** The misses beside a pause are worse as a share, and near their limit of 12%. In that case the client also holds the session and marks, which is 440 of the 1,050 more instructions.
The run also failed on 372 bytes of a debug worker's imports that were inlined into `run_tasks`. That function is now never inlined, and the run was not repeated.

## With no session

Three things of [2720's list](2720-one-gate.md#what-stands-in-the-way) were taken out. An attempt's threads are atomics under Python's lock, in place of two locks a task. A new ref learns its attempt from the ledger's look at the thread. A node that is not alert reads no thread-local for that.
[Coding messages in place](2860-where-a-tasks-cpu-goes.md) made the debugger's bytes and its larger messages cheaper too, but it also made the task that they are a share of smaller.
In all, the debugger's part is 1,210 instructions, as it was: **these show no gain.** The workers' part fell from 497 to 403, and the node's rose from 595 to 765. Other features came in between, and that rise is not traced.

## What stands in the way

From one pair of profiles, in instructions a task.

| what | about | why it stays |
|---|---|---|
| The launch's digest, and its box | 230 | An attach needs those of earlier launches ([263](263-what-unmarked-work-remembers.md)). Keeping the calls in place of digests would keep their arguments. Digests in the attempt itself would widen every attempt |
| Making and dropping the debugger's field of each record | 120 | Only two runtimes in one binary would end it |
| The tests in `task::run` and round a launch | 150 | Each is two or three instructions, and there are dozens |
| One byte in a launch, an offer and a wait | 60 | The options of 2720 could lose a mark, for 0.1% |
| Beside a pause: each dispatch and verdict looks for a watched result | 200 | Watches are made in twenty places that have no census. A filter in the table of objects could never be cleared. Not built |
| Beside a pause: the census, and the agent's beat | 500 | Valgrind slows the work and not the beat, so it overstates that |

Folding the hooks would save none of these, so it was not done.
