# What faults took

Subject: Holds, timeouts and races

## The problem

[A retry's clock](138-a-retrys-clock.md) left a flag: after a wait for a result that a fault might have delayed, no jump of a retried or adopted task's clock was charged.
It was wrong both ways on real processes. An adopted task met a timeout of 1 s on a borrowed result of 3 s. Another missed one of 6 s on 4 s of work, when its parent
and its grandchild were killed together. A million seeds at a285c48 had 11 races and 18 deadlines go the wrong way, and 16 timeouts that no fault explained.

## The rule

An undebugged retry launches everything anew, so no earlier fault is in its time. A debugged retry adopts, and must come to the same answer.

Each clock has a second figure, `lost`. An owner takes a result's time with no fault to be the task's first launch plus the last attempt's age, and `lost` is the rest.
That one subtraction covers lost attempts, evictions, frozen owners and cut links, and nobody has to recognise a fault. A wait passes it on.

A retry, an adopted attempt and all below them are *renewed*. They take on lost time only from children that they have launched since.
So the same kill of a grandchild is charged if it comes alone, and not if the parent dies too, as with no debugger.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Treat a lost attempt as a pause, with one clock | A timeout that a crash should fire would be met, even with nobody paused. It is kept only for a crash above a pause. |
| Do not adopt an attempt that met a fault | Exact, but it runs a paused task again. |
| Send ages in place of lags | Takes all network delay out, as [before](135-a-clock-for-each-result.md#options). |
| Move an adopted tree's clocks to the adopter's time | Words that are on their way are then misread. |
| **Keep the clocks, and convert a result for each reader** | Chosen. `arrival_for` is the one place. An adopted tree also carries its `shift`, as a retry after an exception is later with no fault. |

## A test was reversed

A task paused, was killed 5 s later, and its retry called `get(timeout=1)` on a result of 3.5 s. The test wanted that to succeed, as the kill came after the result.
But `breakpoint(); get(slow, timeout=1)` is late in every undebugged run, wherever the kill falls, and the same rule let it succeed. A fault in a pause now falls
where the pause began.

## What the seeds added

One race in 100,000 seeds is too slow to work with. A build that gave three statements in ten to races, and as many to deadlines, found these. It is not committed.

| broken invariant | how it showed |
|---|---|
| A result is never earlier than its work. | Lags could not be negative, so an adopted result of 3 s that came 0.4 s after its launch counted as 0.4 s. They are signed now. |
| The same. | A retry was credited with all that it did while a pause was below it, and not only with what it did again. |
| A result's time comes from the attempt that gave it. | A catch held a backup attempt, the first attempt answered, and the result kept the backup's stopped clock. |
| Clocks are compared only if they share a start. | A saved job starts afresh. Its refs kept their times on any node that had seen them. Each time now names its job. |
| The same. | A task that was launched after its session's end was not told of its lag, and dated the refs that it returned by the real time. |
| The debugger's own delays are lag. | A retry waits 2 s for an ended session's last word, and lost its race by that. A timer can now fire up to 2 s late, which [I had mended before](135-a-clock-for-each-result.md#the-two-known-breaks) at the answer's cost. |
| A stall is a fault's time. | A client that woke after 30 s dated everything in its sockets as new. A runtime that knows a session beats once a second, and counts a missed beat as lost. |
| A lag is taken off once. | An unknown result counts as delayed by its reader's lag. With a negative lag that doubled at each child that timed out. |
| A borrower knows of a shift before it has its own. | An adopted task's child saw a borrowed result 30 s in the past, and a second adoption took that for its age. |
| A wait reads all that it returned. | An adoption rewound a `get` that was being claimed, which then forgot its slow value. |

**A retry on its way back to a paused child had a stopped clock.** That kept its callers from timing out, but its own timeout was never charged for the work that it did again,
and `asyncio.sleep` in it hung until the resume. I found this by reading a seed whose timeout fired late. Now only its timers stop. Its clock runs, and starts where the lost attempt's did.
Charging all of it failed a test in which the retry waits at a gate, so it is charged no more than its earlier attempts took.

My own first version calibrated an adopted clock by when its first word arrived. If that word had been 3 s longer on its way than the next, the result came 3 s early.

## What is left

A freeze inside a task's own code cannot be told from slow code. A sleep of 20 ms and one of 3 s both end as a freeze of 4 s does.
Taking the freeze out would let the slow one meet a deadline, which no undebugged run does. Leaving it in lets the quick one lose, which a freeze can do with no debugger.
So it stays in an adopted attempt's age, as does a wait for a saved job while there is no leader. The simulation now blames faults from the start of the adopted run.
Before that change this was 4 of 120,000 seeds of the build with many races.

At 78f0b34, no race or deadline went the wrong way in 150,000 fresh storms, but [three timeouts fired](203-three-false-timeouts.md). No million has been run since the change.
