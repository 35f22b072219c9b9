# What the untidy seeds found in the new design

Subject: The simulation and fuzzing

[The programs](146-untidy-programs.md) were ready before [the launch waited](130-the-launch-waits.md), so they ran on it from its first commit.
No sample on it had a wrong answer or a second value. Each row is one sample, and later rows have more fixes.

| at | seeds | failed | storms | failed |
|---|---|---|---|---|
| 0.3.0 | 100,000 | 2,873 | 30,000 | 2,883 |
| 77590c2: the launch waits, a session has a lease, results carry times | 100,000 | 594 | 30,000 | 412 |
| 96083e5: the faults below are mended | 100,000 | 16 | 30,000 | 19 |

The last row leaves out 8 and 79 copies of two kinds that are [counted apart](#changes-to-the-oracle). Most failures in the second row came from tasks that call `submit`, which no simulated task had done.

## Broken invariants

| symptom | invariant | mend |
|---|---|---|
| A deadlock with no debugger | A task that waits holds no slot. `submit` waited for its arguments and kept one. | ca2958e |
| A caller times out | A hold takes the path of whatever is waited for, and that wait was not one of them. | a3da95f |
| A `get` of a saved job times out at once | Times are compared on one clock. The job's began at zero, and its submitter's was behind by a pause. | 27d8e3a |
| A retry runs through a breakpoint | Whatever stands for a task that was shown is debugged. In a caught job, that held only for the match. | 50109ac |
| A launch waits for ever | The table is reviewed whenever the paused set changes. A step that failed said nothing. | d2bcd99 compares the set, so no caller has to remember |
| A step and a twin wait for each other | A launch waits without limit only for what cannot be waiting for it. That is true of a pause, and not of a step. | 4260872 bounds the wait for a step, and 96083e5 a step's wait for a lost ref |

The last is the price of making launches wait: each new reason to wait is a new edge for a cycle. For the lost ref I weighed two mends.

| option | verdict |
|---|---|
| The orphan tells the session that it is stuck, and its twin runs at once | Not built. The held launch may be a sibling, with the equal call yet to come. And with no launch at all, the step would still never end. |
| **The read fails after 60 s with no pause and no adoption** | Chosen. An orphan that is not in a step already ends after that long. It costs the engineer up to a minute of `StillWaiting`. |

## Changes to the oracle

Some failures were the oracle's. These rules are looser than [at first](146-untidy-programs.md#rules-that-changed).

| rule | change | why |
|---|---|---|
| no breakpoint is passed in silence | `breakpoints_kept` binds only for a task that was debugged | A task beside a caught one had no breakpoints to keep. |
| races and deadlines | not judged in a replaced attempt whose result nobody reads | Its waits are answered with the loss of its children. |
| other timeouts fire as usual | a timer stands still while its launch waits for a paused task of that function, and for 5 s more | The callers of a held launch wait, as a paused task's do. |
| every step ends | a `follow` of what a saved job returns may stay armed | Anyone may yet read that result. |
| a step lands on its target | after an adoption, a ref may be read under its old name | The adopted task has its adopter's refs. |
| a paused task is never duplicated | two kinds are counted apart, so that they hide no others | **Both still break the promise.** See [what is left](148-the-million.md). |

One is stricter. An adopted task used to be excused any second value. Now it must agree with its own earlier reads, and no returned ref has an excuse.

I also had two guesses wrong. I took 45 lost races by futures for the system's, but the model's futures kept their worker's slot, and the real ones do not.
And I first freed a `submit`'s slot at the node alone, which left the deadlock in a shared worker.
