# Showing a stop only when it is the only copy

Subject: Adoption and second copies

[The full count](886-a-full-count.md) had 11 second copies in 1,320,000 seeds, and one was traced. A model traced all of them at d67ae994. They have five causes, and fresh seeds found a sixth.
The oracle and the generator are unchanged.

Any new message changes what a seed does, so a seed that passes proves little. Each cause has a scene or an engine test, and each fix was seen to be needed: with the fixes disabled, those tests failed.

| cause | seeds | rule |
|---|---|---|
| An attempt that was cut off starts on a node that has not heard | 1800005986, 1800179337 | Strays |
| A backup that was withdrawn runs on, on a frozen node | 1800070778, 1800022859 | Strays |
| A node that has just joined starts a twin job | 1800120034, 1800243072 | Guards go ahead of a retry |
| A twin of the adopter's parent is let run while the adoption is under way | 1800002142, 1800199448 | The promised chain counts as in the table |
| Work that a raise left running repeats a call that was adopted | 800245648, 1800249680, 1800172706 | It waits until the adopted attempt ends |
| A copy's parent ends between two nodes' answers to a sweep | 810045198, with the other fixes | A missing parent may be anybody's |

## Strays

The first two causes are one: an owner has given up an attempt, and does not know that its node has heard. The owner now names that attempt in the task's marker, so every stop at or below the task carries it.
The session tells the node to drop it, and shows the stop on the answer or the node's eviction. Work that has had no such fault pays nothing.

| option | why not |
|---|---|
| Hold back the retry until the node answers | It delays the job even when nothing will stop, and does nothing for a backup |
| The owner asks the node | Their channel is what has failed |
| A notice from the owner to the session | The stop comes by another channel, and can overtake it |
| Refuse whenever the node is silent | With no majority nobody is evicted, so one dead machine would end all stops below its retried tasks |

So a silent node refuses the stop only if its stray is a later attempt, which is a backup that may be running. An earlier one is like any attempt on a lost machine, and the stop is shown once the node counts as silent.
What is left is a node that keeps its lease, hears neither the owner nor the session, and starts a queued attempt more than 3 s later. No seed has shown that.

The order to drop can come before the attempt does, so the node remembers it for 15 s. The first version remembered only the task and the number. A later owner can use a backup's number again, and that attempt would have waited for ever.

## Guards for a node that has just joined

| option | why not |
|---|---|
| The new node asks its peers | It cannot know that there is a session, so work with none would pay a round trip. The oracle forbids that, and asking by a message that is not the debugger's would only hide it |
| The guards come with the membership | The voters would have to commit each order, or a node could join just before one |
| The new node waits for a fixed time | It delays work with no session, and proves nothing |

Chosen: whoever sends a node a retry, or work below one, sends its guards first on the same channel. The session now also gives a guard to the client above the job's submitter, as that client sent the retry in both seeds.
The node takes the copy, and asks the session for the present one. A task's path gains one test of an empty map.

The voters can also hand a saved job to a node as it joins, with no such sender. Their leader is a node, though, and has had the guards since before the stop was shown. So its agent leaves a copy with its replica, which puts that
*briefing* in the receipt that lists the jobs. Nothing is committed, and with no guards nothing is sent. The simulation's control group passes the briefing on too, which is the only change to its models.
What is left needs a leader that joined after the stop, and has won an election without hearing from the session, the pause's node or any sender of a retry.

A node that got its guards before the session knew it as a member never heard of their end, and held a job for ever (1800282012). The session now remembers all who have an order.

## Leftovers

An adoption ends the old parent. If a raise has left that parent's owner running, the owner retries it, and the retry makes the call again. It waited for 5 s after a resume and then ran, and the adopted task stopped later.

The first fix ended such a launch. That passed the three seeds, but 100,000 storms then had two new timeouts (1800099596, 1800001639). The parent read the ended launch as a lost ref, which costs no retry, and so went round for as long as its own timeout allowed.
The launch now waits until the node says that the adopted attempt has ended, and then runs, as it would on a slower machine.

## Steps that were refused

Three steps were refused because a node had not answered a sweep. Two went from a stop that had been shown, and only a repeated attach had met the silence (800170310, 800514745). Such work is no longer doubted.
The third was refused at once, though the node was about to be evicted (1800218604). A stop now waits its own 4 s for that. If no eviction comes it is still refused, and the oracle would still count that, as the node is off the step's way.

## An order that repeated itself

A `pause` for a thread whose move waited for a lease went round at every round trip ([885](885-the-last-nine-seeds.md)). It now waits at the node until the move has gone through or is called off.
