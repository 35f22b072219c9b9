# Three false timeouts

Subject: Holds, timeouts and races

## The problem

At 78f0b34, three of 150,000 storms fired a timeout that no undebugged run would have. I expected one cause, and each had its own.

| seed | broken invariant | what happened | now |
|---|---|---|---|
| 1001134860 | A watcher matches a job's new owner to the old one by a figure that lasts. | The job waited for another that was 47 s behind, which set its clock back. Its new owner's first word came just then, so the end of the wait looked like 47 s of work. | The word says how much of its lag is such a setback. |
| 1001093551 | A ref's time does not change once its value has come. | A task was in a `wait` with one value ready. A channel was reset, and 84 s later a new loan fetched the value again. It was dated by that, and so was too late. | It keeps its first time, unless a source gives another. |
| 1001128920 | An adopted task's age holds no earlier fault. | A child waited for a saved job on a dead machine while there was no leader, timed out, and succeeded on its retry. Its 24 s counted as the program's own. | Below. |

The first two have scenes that fail without the mend. In the third seed the adopted task's age fell from 24.0 s to 2.7 s, and a test on real processes checks both sides of the rule.
The 2.7 s is a `submit` that waited for a leader, which is [still charged](200-what-faults-took.md#what-is-left).

## A setback

| option | verdict |
|---|---|
| Never tell a time from before the owner's start | Not built. The watcher's timer would run during work that an undebugged run had done before the wait. |
| The watcher bounds the lag by the time since the old owner's last word | Not built. It charges the 3 s of the eviction, and a crash above a pause must cost the callers nothing. |
| **Send the setback beside the lag** | Chosen. One field, which only the first word needs. |

## A timeout that a retry beats

I had taken the third seed for a stall in an adopted task's own code, which nothing can tell from slow work. It was a wider case:
any task with a short timeout that waits out a lost machine.

| option | verdict |
|---|---|
| A timeout is the program's own, as an exception is | As it was. Wrong whenever a fault caused the timeout. |
| Ask, as it fires, whether anything that it waits for is on a silent machine | Not built. Only that result's owner knows, and it may be several waits away. |
| **It is a fault's if a later attempt does not time out** | Chosen. That attempt shows that the work fits, so an undebugged retry could have met no timeout. |

If the last attempt times out too, all of them count. Only a retry or an adopted task leaves such time out, so a job with no crash is charged as before.

The price is a task that times out by design on its first attempt, by reading its attempt number. Below an adopted task it now counts as quicker than it is.
I judge that much rarer than a timeout that a fault or a slow service caused, but have no count of either.

## Since

No timeout fired falsely in 50,000 fresh storms and 15,000 seeds. At the old rate that many would have shown one, so the scenes are the evidence.
Two steps broke a rule, and both do so without these changes:

| seed | what happens |
|---|---|
| 1001217079 | A paused task is cut off from its owner as an ancestor's worker dies. Its retry waits and does not adopt it, and after the resume has no retry left. A `follow` of that result fails for the loss, 55 s after it. |
| 7013700 | A `next` leaves a task with two results. One is read as an argument with no landing, and the step goes on waiting for the other, which is in a saved job's result. |
