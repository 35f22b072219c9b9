# A hold with no gap

Subject: Holds, timeouts and races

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
| The owner ignored a hold from an attempt that had a backup, and nothing sent it again. This one made a 24 s `wait` time out, once in 150,000 seeds. | The first of the two attempts to meet a pause ends the other. |
| A retry waited out the word of a session that had ended, and dropped the hold of a second session's pause. | It keeps that. |
| A lost channel dropped the holds of tasks whose parents had ended, and nobody sent them again. | Their owner does. |

The first is the one that fits the fault run. It lasts as long as the parent takes from its launch to its wait, which is any time at all.

| option | verdict |
|---|---|
| The session keeps the retry replaying until the resume | Not built. It would stop the retry's event loop too, and hold callers that the first attempt had not held. |
| The owner holds the callers until the retry reports a pause of its result | Built, not kept: 2 of 30,000 storms. The retry can come to another pause first, such as its own breakpoint. |
| **The owner holds them for as long as a pause is below the retry** | Chosen. It applies only if the lost attempt's result was held. |

The price is a late timeout. If such a retry goes on to other work while a task below it is still paused, its callers wait for the resume.

On real processes that was half of the mend. The `get` waited out the pause, and then timed out on the resume, as the result's time included the work
that the retry had done again. The owner now leaves that out, up to what the lost attempt took.
I first worked that time out from the retry's lag. But a wait sets a clock back and then forward again, and 3 of 24 runs of the test still timed out.
The owner now counts the time itself, and none of 28 did.

## Late timeouts

Eight of the eleven that I read were waits that the manual states: a launch below a retry waits for a possible twin that is in a step, or for a silent machine or session.
The oracle knew only of twins that were paused. I weighed ending the wait after 30 s, as for a relative. But that must end the twin, and so a long `next`, to avoid a second copy.
In the others a retry was taken for the twin of a task that could not have been below it.

A follow that reported a client lost 55 s after its death was right, and the oracle was wrong.

## What is left

An ancestor's own `timeout` can go on counting if it does not wait for the pause, and a task between the two has ended: one that was cancelled, lost with its machine,
or never debugged. Nothing then leads from the pause to that ancestor. The session could hold it, at the price of a second way for holds to travel.
I did not build that, as such a task runs out of time exactly when it would with no debugger. The oracle leaves those cases out, and judges every wait.

## The paused task that was declared failed

[The million](148-the-million.md) had one such seed and did not name it, so I ran that commit's 400,000 again: it is 300900806 at 61c3d7d.
The paused task was adopted, and came to no harm. A leftover of the replaced attempt had inherited its ref, with no retries. An attach had given it only
part of its ancestors, so the session did not see that it was replaced, and it read the task as crashed. Nobody read that leftover's result.

I made no mend for it. The oracle now judges a task when its owner gives it up, and not only when somebody reads it. With a third of all tasks given no retries,
40,000 storms had no such case, though two in five of those ended early, as their programs expect retries.
