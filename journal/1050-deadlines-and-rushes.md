# Deadlines, and serving the newest first

Subject: Scheduling, retries and cancelling

**Problem.** An open loop on three nodes of one slot, where a job is a parent and eight children of 1 ms, and is good if it ends within 1 s of when it was due.
At five times saturation, 0.5.0 ended 97% of saturation's jobs and none was good: the queue only grew. A client that cancelled each job at 1 s got 55% at twice saturation.

## Who keeps the time

| option | verdict |
|---|---|
| A moment, by the wall clock | Machines' clocks need not agree, and a pause would have to move every copy. Not built. |
| One timer, at the owner of the task that has the option, and a cancel down the tree | It ends with that task, so returned refs and children that outlive it lose the deadline. One paused branch would also excuse all its siblings. Not built. |
| **Each task has the time that was left at its launch, and its own owner has the timer** | Built. A `Run` carries a duration. Time in transit only makes a descendant's later, and the outer deadline still fails the job on time. |

A late task stays owned until its attempt ends, though its refs have failed. So `cancel`, a parent's end and the client's exit still reach a task that hangs, and a pause in it still holds its ancestors.
A later owner of a returned ref carries the time but never fails the ref itself, as an earlier owner may have the value.

**Pauses.** The runtime keeps a fixed moment, and asks the agent how much to give back. That is the time for which holds stopped the task, or its result's lag if that is more.
The second is for a task that waits on one whose pause ended before its own launch.

The simulation found one fault in 3,000 seeds. A paused child stopped its parent's deadline while the parent hung in its own code. The parent's reader was charged that wait, and timed out.
A missed deadline is now dated when it would have passed with no debugger. 12,000 seeds from 10,000,000,000 then broke no rule.
Five other reports were faults of the new rules: they counted a saved job from before its arguments came, and took an argument's error for the task's own.

## Which work to start

Dropping late work is not enough. Oldest first, every job starts just before its deadline and misses it.

| option | verdict |
|---|---|
| Refuse a task whose function usually takes longer than is left | A guess: one slow call would refuse quick ones. It does nothing for a client that cancels. Not built. |
| Refuse one that has used half its time | It drops part of a burst that would all have been in time. Not built. |
| Always newest first | The same burst then loses its oldest. Not built. |
| **Newest first while this client's tasks are being given up** | Built, in both the owner's queue and the node's, as either alone starts stale work. It drops nothing, and never idles a slot. |

Rushed tasks take turns with the client's others, and one turn in 64 goes to the oldest, so nothing waits out a rush. Cancels count only after eight, with launches between them.
Jobs that have begun already went first, by depth and by the limit on young jobs.

## A cancel that keeps the process

This was [taken out again](1091-state-checked-a-third-time.md), as it gave wrong answers. The figures for clients that cancel were taken with it.

A signal can strike anywhere, so its process was ended. But most late tasks are parents in a `get`, where an exception is as ordinary as a child's error. Such a task is now *recalled*: its wait raises, and no signal is sent.
A short leaf gets 10 ms to end. If either overstays, the signal follows. Three things had leaned on the process's end:

- A ref that the task left in a global, to a child that was cancelled with it, would fail later tasks. The process is kept only if it holds no pending or failed ref.
- Children were not abandoned while their launcher's process lived and held their refs.
- A task that was given up before it loaded never took over its arguments' grants.

## Figures

All are on four cores of a host with a load of 70 to 140, and this build is the development one. Saturation, found in 4 s, moved between 148 and 208 jobs a second, so each share is rough.

| build, client | offered | good, as a share of saturation | last late job after the rush |
|---|---|---|---|
| 0.5.0, waits for all | 5x for 15 s | 0% | 9,827 still open |
| 0.5.0, cancels at 1 s | 2x for 15 s | 55% | 2 s |
| this, cancels at 1 s | 2x for 30 s | 79%, 113%, 94% | 1 s |
| this, `deadline=1` | 5x for 30 s | 83%, 70%, 78%, 99% | 1 s |
| this, `hopstep bench --nodes 3 --workers 1 --rush 5 --duration 30 --sessions 0` | 5x for 30 s | 93% | 1.4 s |

The aim is 80%, and two runs of five missed it. The 113% shows how far the host moved within a run. In that loop three clients also raise 700 errors a second on the same four cores.
No release build was measured, nor the order and the recall each alone.

**Left.** A node piles tasks by arrival, so a batch from an owner's pile lands with its oldest on top. That may be why the p99 of good jobs is over half a second.
A task that is given up during its first import still costs its process, so a caller whose timeout is shorter than the import can retry for a long time.

**Cost to other tasks.** Two bytes in a `Run`, one in its options, three more table lookups, and a test that a table is empty.
