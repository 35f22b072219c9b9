# What a race credits

Subject: Holds, timeouts and races

## The problem

[A race](03-holds.md#races-in-wait) is ordered by finishing time less *lag*. The waiter's node made up the lag by summing the pace
that it had last been told. The [fault run](55-independent-check.md) found a slow task that won because its machine froze during its
set-up, in 1 try of 8. With a function that is slow to load, the freeze can be aimed, and it then happened on the first try.

The first guess was that this was about freezes. It is about a pace saying that timers must stop, which is not the same as time
being lost. Reading the code with that in mind gave more cases. The first five have tests in `test_races.py`, which all failed on 0.2.0. The sixth has a scene, and the last has no test of its own.

| what was credited | needs a fault |
|---|---|
| A freeze of the task's machine during set-up, a condition or slow tracing | yes |
| The time that word of a resume spent on its way, as when the waiter's machine is frozen | yes |
| All of a child's pause, to a parent that had to wait as long for another child anyway | **no** |
| The same, with borrowed refs | **no** |
| The same, with arguments | **no** |
| The seconds until an eviction, if a machine died during set-up | yes |
| The time that an `into` spent on its way to a silent machine | yes |

Two things were charged: the time that word of a pause spent on its way and, with no fault, a wait for a result that an earlier pause had made late.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Set-up earns nothing | A cold worker takes longer than a 50 ms task. It mends one row. |
| A cap on what set-up earns | A slow import, or a session that is slow to send its breakpoints, is really the debugger's cost. |
| No credit while the peer is quiet | Quiet is noticed after a second, and a frozen waiter notices nothing. |
| Timestamps on holds, alone | Misses the three rows with no fault. They came back [later](#a-regression-and-what-the-old-sum-had-hidden). |
| **Measure lag where the attempt runs, and send the figure with each change of pace** | Chosen. Only differences between one sender's figures are used. |

The sum stands in between two words, and the last word comes before the value. The design is in dd3e6d4.
There a freeze earned nothing, except during a pause. It is [now taken out](105-a-stall-in-a-race.md) for every racer alike.

The second wrong guess was that a pending result can only delay a wait, so that its figure need be right only at the end. Correcting the reader of a
late result as its wait closed left both tests of that failing: the rival had been declared the winner by then. Too much credit delays a wait, but too little
decides it. So whoever waits for a late result is taken to be as late, until the result comes (283798d).

## A regression, and what the old sum had hidden

The fault run then found the opposite fault. A quick task is resumed, and the *waiter's* machine freezes for 2 s. The result waits in its socket,
and those seconds were now charged to it, though with no pause it would have come before the freeze. The old sum had been right here by luck, if the freeze came
first (0 of 6 tries wrong, against 4 of 6), and wrong if it came 10 ms after the resume (6 of 6, before and after).

| fix | result |
|---|---|
| Each report carries the sender's clock. The promptest one sets the offset, and any later one's delay is credited until the next. The last goes with the verdict. | Mended the freeze before the resume. After it, still 6 of 6 wrong: on waking, the wait's alarm rang before the socket was read. |
| **That, and a result that is over 100 ms late loses only on its source's word** | 0 of 12 wrong. It costs such a wait one round trip, and up to 15 s if no answer comes. |

Seed 40237381, in a build on the way to 86c9aba, showed one more: a catch that let a task go also cleared its wait for another session's breakpoints, as the two shared a flag.

## Two figures

**Timeouts keep the old sum.** Too much credit loses a race, but too little makes a `get` time out because of a pause. So a result has both
figures, and each is used where its error is harmless.

## A step of a session that has gone

In seed 8113235 at afc5cd8, a `follow` lay in a frozen node's socket while its session left. The node woke, armed the result, and took 15 s to
find that the session had gone. An armed result, or a step in the waiting task, let the wait through with nobody asked.

Both shortcuts are removed, which leaves only [the search](07-a-step-goes-first.md). Its rounds can be as stale, so a wait that one finds asks the
session, and gives way only to an answer that comes within a second. Checking the node's lease would not do, as a short freeze keeps it.
The price is that such a step lands with the next round, from 50 ms to 1 s after it is stuck, and not at once.

## Python 3.11: no exact figure helps

A busy traced task's timeout runs at an eighth of its speed, so a loop that runs by the clock can outlast a timeout that it would have met. Crediting
only what tracing really cost was not built, as it would not mend that. A loop that ran for half a second of CPU time made 4.7 to 12.3 times fewer
passes when traced (five pairs, median 6.2, on a busy machine). So tracing did cost it five sixths of its time, just as it does a loop that counts.
The two differ only in why they end, which no tracer can see. Of the two errors, a timeout that the debugger causes is the worse.

## Borrowed results

Lag counted from each attempt's own start, and a borrower's from when it asked. So a parent that paused, and then lent two refs to the task that raced them,
got the first in the list. No fault was needed, and 4 of 6 new tests failed. Now an executor is told how late a task set out, and a lender tells a result's whole lag
and how long it has had the value. So does a task that returns the ref. Of unmarked work it says nothing, so a value that comes within 100 ms of the wait counts as having been ready.

## A match that waits for its session

Once half of the simulation's slow racers took 1 s, not 8, three seeds of 100,000 failed alike. A catch held the quick task for up to 2 s, for a session that did not answer,
and its parent was not yet marked. A task now keeps order from when the debugger holds up anything below it.

## What is left

- A cold worker's loading of the function counts as set-up. That gives the order of an undebugged run on warm workers.
- An attempt has one clock, so with several threads its lag is that of the last wait to end.
