# Stopping the right timers

Subject: Holds, timeouts and races

## The problem

A paused task must not make any timer fire that waits on it, on any machine, and every other timer must fire as usual.

## The wrong guess: holds need to be acknowledged

The starting design registered each pause with the owner of the job's root before showing it, and had each expiring
timer ask there first, to close the race between a hold in flight and a timer about to fire. That is a round trip in
every step, and a second table of who waits for whom.

The race needs no closing. A hold takes the same path that the task's result would take: executor to owner, owner to
waiters, and on up. It sets out when the task pauses, which is before the result could have. So if a timer fires before
the hold gets there, it would have fired before the result got there too, with no debugger at all. Holds are therefore
plain messages that say "my pace is now this".

## The second wrong guess: so nothing needs to wait

That argument is about timers, and it holds while machines do. The independent check froze an ancestor's machine in the
instant after a stop was shown. In 1 run of 8 the hold was still inside it, and the client's `get(timeout=2)` fired while
the engineer was looking at the paused task. With the paused task's own machine frozen it was 4 of 8. An undebugged run
would have timed out too, but the promise has no such exception.

So a probe now follows the hold up the ancestors, and the stop is shown when the last node has answered, or after
250 ms. It costs a hop for each level, and none for a top-level task. Timers still ask nobody.

## Two values, not one

Ancestors' *task timeouts* stop whether or not they wait. A `get(timeout=)` stops only if it really waits on the paused
task. A parent that launched a paused child and then sleeps is a case where the two differ, so a hold has both:
`below` climbs the tree of launches, and `result` follows waits and arguments.

## Slow traced code

| option | verdict |
|---|---|
| Refund all CPU time of traced threads | An endless loop in marked work would never time out. |
| Send refunds of measured time | Parallel children's refunds add up, so a parent is refunded many times over. |
| **A third pace, at which timers run at an eighth of their speed** | Chosen. It combines by taking the slowest, as the others do. |

Tracing costs at most about six times on Python 3.11, and nothing from 3.12 on unless a step is under way.

## Races in `wait`

The same pace, summed over time, is each result's *lag*. Finishing time less lag is when the result would have come. A
marked `wait` sorts by that, and goes on waiting while a pending result's own clock is still behind. The waiter's lag
matters too: a parent that was paused between its launches and its `wait` finds both results ready, and must still get
the one that would have come first, not the first in its list.

For a client, this applies only inside `marking()`. Otherwise a program that drives a session and waits for either of
two marked jobs from the same thread would wait for ever.
