# Six more seeds, traced

Subject: Holds, timeouts and races

This entry is model-made. It reads six of the eight seeds of [2963](2963-a-count-of-seeds.md).
**One had a bug, which is mended but for one round trip.** Four are limits that were listed already, and in one the simulation asks for the wrong thing. No rule of the oracle was changed.

I expected false timeouts, and **in none of the six does a timeout fire early.** "Other timeouts fire as usual" is broken by a timeout that is late. The two rules on timers that stay stopped are broken as soon as one runs, and these had about 24 s left.

## The bug: 3043022566

A task is paused below a parent that has ended, so its hold goes straight from that parent's node to the ancestors. That node is killed, and then the voters lose their leader, so nobody evicts it.
After 17 s the top task's node gives up the channel, and with it the hold. The session names a stop's ancestors only once it knows of a failure or an eviction. So the top task's `timeout` ran for as long as the outage and the pause lasted.
[205](205-a-hold-with-no-gap.md) has the hold's sender say it again after a lost channel, which a dead or cut-off sender cannot do.

| option | verdict |
|---|---|
| The ancestor's node keeps the hold, and asks its sender again | Not built. It has no gap. But behind a link that stays cut, a production task's timeout would stay stopped after the resume, and after the debugger has left |
| The session names the ancestors if the lost peer is in the stop's chain | Not built. After an attach the chain skips the ended parent. This seed's chain has that node only because another task was pinned to it |
| **After any `LostTouch`, the session names the ancestors of all the stops that it has** | Chosen. It uses the notice and the list that there are, and ends with the pause. It costs one more edit to the subscribers at each end |

`a_stop_holds_its_ancestors_from_a_lost_channel_until_it_resumes` fails before the change and passes after it.

**A gap is left.** The timeout runs from the loss until the session's edit arrives. `a_lost_channel_still_frees_the_timeout_above_an_ended_parent` pins that.
The seed passes only because another node lost its channel 2 s earlier. Nor does the mend help a stop that comes after the loss, or an ancestor that an attach has left out of the chain.

## Limits

| seed | what happens |
|---|---|
| 2043014988 | A replaced attempt's child hangs, with a timeout of 0.2 s. The retry has a stop in another call of that function, so the child is kept still, and its timeout with it |
| 3043029425 | The same, but the timeout is that of the replaced attempt's `get` of the child |
| 4043029008 | The same, in a saved job. Its submitter's retry has submitted a second job, which has a stop in that function at that depth |
| 4043031000 | A `pause` reaches a task of a saved job. The stop needs every node's word that it will not start the job again. One node's answers to the session are cut, so after 4 s the task runs on, and the error names that node |

In the first three the product is wrong, knowingly: the call may be the paused one with other arguments, and a late timeout is the price of never running that twice. `an_earlier_attempts_later_call_of_the_function_still_has_its_timers_stopped` pins it.
In the last the product does what the known issues say, and the error is true. The rule allows it only for a machine on the step's way, and does not know that a guard needs them all.

## A mistake of the simulation: 2043007648

A task's worker dies, and its paused child is adopted under a new ref. A leftover of the dead attempt still waits for the old ref, and hears that it is lost. Its read is put off, which stops that read's timer.
Another leftover's retry then brings the old ref to the same node, where it is pending again until its owner repeats that it is lost, 0.4 ms later.

The oracle asks for the pace of the ref, and takes it for that of the wait. By the code, the wait was still put off, and would not be looked at for another 0.8 s. With that one check passed over, the seed runs to its end and breaks no rule.

My first guess was a bug in `was_lost_while_held`, which is there to hold a ref that comes back. It is indeed not set here, as the owner sends the result's last pace, which is normal, ahead of the loss. But this ref no longer leads to the paused task, so it should not be held.

## A new count

With the mend, none of 50,000 fresh seeds broke a rule: 8,000 from 46 million, 12,000 from each of 2,046 and 3,046 million, 10,000 from 4,046 million, and 4,000 from each of 5,046 and 10,046 million.
At 5 in 100,000 the old build would have broken two or three, so this shows no harm and no gain. I ran it on only the first 8,000, of which it broke none.

2963 did not name its eighth seed, and I did not look for it.
