# A hold with no gap

## The problem

[The last check](161-the-last-check.md) saw a `get` time out during a pause, as the machine of the paused task's parent was evicted.
A million seeds had never shown that. Their timeouts are 24 s, and a fault excuses 12 s, so only a very long gap in a hold could fire one.
A real timer may have a few milliseconds left when the pause begins, and then any gap fires it.

My first guess was that the false timeouts of the simulation were such gaps. I read 20 of them, and none was: each was a clock that jumped
after the resume, which is [another fault](135-a-clock-for-each-result.md).

## Making the gaps visible

The oracle now notes each timer that has stopped for a pause, and asks its runtime after every turn whether it is still stopped (`sim/src/oracle/timers/gaps.rs`).

| rule | broken in, before any fix |
|---|---|
| A wait's timer runs for over 250 ms, sampled at each tick | 0 of 10,000 seeds, 3 of 5,000 storms. Two of the three were mistakes of the rule. |
| **It runs at all** | 2 of 5,000 seeds, 7 of 5,000 storms. One of the nine was a mistake of the rule. |

## The gaps

| gap | mend |
|---|---|
| A retry's timers stood still only until it had adopted the paused task. From then until its own `get`, its callers' timers ran. | Below. |
| The owner dropped the hold when the session allowed the retry, and raised it again when it asked about orphans. | It keeps the lost attempt's last word until the answer. |
| Once a launch had waited for a paused twin, no later retry counted as replaying. | Only the attempts above a launch that is waiting have arrived. |
| An heir that asked an earlier owner, or an adopted task with new refs, took the result to be running until it heard otherwise. | It takes it to be held, and asks. A hold ends only on a source's word. |
| A lost channel dropped the holds of tasks whose parents had ended, and nobody sent them again. | Their owner does. |

The first is the one that fits the fault run. It lasts as long as the parent takes from its launch to its wait, which is any time at all.

| option | verdict |
|---|---|
| The session keeps the retry replaying until the resume | Not built. It would stop the retry's event loop too, and hold callers that the first attempt had not held. |
| The owner holds the callers until the retry reports a pause of its result | Built, not kept: 2 of 30,000 storms. The retry can come to another pause first, such as its own breakpoint. |
| **The owner holds them for as long as a pause is below the retry** | Chosen. It applies only if the lost attempt's result was held. |

The price is a late timeout. If such a retry goes on to other work while a task below it is still paused, its callers wait for the resume.

On real processes that was half of the mend. The `get` waited out the pause, and then timed out on the resume, as the result's time included the work
that the retry had done again. The owner now leaves that out.

## Late timeouts

Eight of the eleven that I read were waits that the manual states: a launch below a retry waits for a possible twin that is in a step, or for a silent machine or session.
The oracle knew only of twins that were paused. I weighed ending the wait after 30 s, as for a relative. But that must end the twin, and so a long `next`, to avoid a second copy.
In the others a retry was taken for the twin of a task that could not have been below it.

A follow that reported a client lost 55 s after its death was right, and the oracle was wrong.
