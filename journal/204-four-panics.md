# Four panics

Subject: The simulation and fuzzing

| found by | broken invariant | cause | now |
|---|---|---|---|
| Storm 1001037581 at 78f0b34 | A launch that has asked its session is not sent before the answer. | The debugger's gates were checked only on the way into the backlog. | A task that the debugger has touched passes them on the way out too. |
| The noise test | A silent node gets no backup. | A runtime was told that it was itself silent, and had no other node for the backup. | It makes none. |
| The noise test at 60,000 cases | No message panics a runtime. | A peer sent jobs to a client, and the pace of new jobs was divided by its zero slots. | It divides by at least one. |
| The noise test at 100,000 cases | No message panics a session. | A node named an ancestor of the greatest depth, and adding one overflowed in a debug build. | It saturates. |

The first was more than a panic. With every node silent, a backup waited in the backlog. It was withdrawn, the original was lost, and an attach marked the retry.
The old entry then sent the retry while it was asking its session. Any retry that was marked while it waited for room went out the same way, without asking at all.

| option | verdict |
|---|---|
| Take a task out of the backlog when it is marked or withdrawn | Not built. It needs a search of the queue, and every later way of closing a gate would have to remember it. |
| **Check at the one place where tasks leave** | Chosen. Unmarked work pays one test of a pointer. |

## What is left

The noise test runs 3,000 cases, and the third panic was case 28,248. So it is worth a longer run after any change to the runtime. A session now passes 100,000.

A runtime does not: at case 32,905 it never finishes a turn. An attempt's wait sets its clock back to a result's, its report sets that result back by 140 ms, and so on.
That takes a cycle of waits, which the noise makes by letting a worker name any ref. A real task holds no ref to its own result or an ancestor's.
Saved jobs can wait for each other by id, and I have not tried that. I made no mend, and the later cases have not been run.
