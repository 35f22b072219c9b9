# One rule for twins

Subject: Adoption and second copies

## The problem

Each million seeds of the [simulation](50-simulation.md) found a paused task that ran twice, in a new order of retries. The
session kept a list of survivors and edited it at each notice: a retry, an adoption, a new stop, a resume. It told attempts apart by place and node.
Every order that had been seen had its own case.

[Storms](91-storms.md) gave five twins in 300,000 seeds. Four were read, and they had one cause. A launch goes to *one* old attempt, the
first that is listed at its place. After two retries a place has had several, and the first was dead. Its node found nothing to adopt and ran the
task, beside the paused one that came second in the list. No survivor had been dropped: too many were kept, in
the wrong order. Nobody had asked the only party that knows whether an attempt lives, which is its node.

## The rule

Once a retry has touched the line that leads to a stop, that line is *on offer*. Each attempt in it stays so until its own node says that it is over.

The offers are worked out afresh from the stops, so the order of the notices cannot matter. Owners' reports only add to them. A report is matched to an attempt
by the names that its owners have for it. What is left of the old list only stops timers and gives the `adopted` and `orphaned` events.

| option | verdict |
|---|---|
| Sort the old list better | Not built. The session cannot sort by what it does not know, and an orphan's end is reported to nobody. |
| A launch tries each candidate's node in turn | Not built. It is exact for launches, but needs a refusal in the task protocol, and does not tell the session which new stops count. |
| Adopt only the paused task, and rerun all above it | Not built. It is the simplest, but a parent in between that draws a random argument would give a twin, where adopting that parent gives none. |
| Offer every stop, retry or not | Not built. Every stop would send an edit to every subscriber. |
| **Nodes report the offered attempts that are over** (662b154) | Chosen. They do so before they acknowledge the edit that a retry waits for. The same 300,000 storms had no twin. |

With no retry in a session, none of this costs a message.

## Which new stops count

A stop below a replaced attempt is in doomed work, unless something between them is adopted. The session used to wait for the `Adopted` notice. So it let go a stop
that overtook the notice, and also every stop between the retry and the adoption, in work whose result was then used.

The first fix showed any stop below a live offer. That gave one twin in 200,000 storms: the offer ended just after the stop, and its rerun launched the task before the
node knew of it. Showing the stop only once the nodes have acknowledged its offer would have satisfied the check, and left the twin. So the session also looks again at that
moment (fbaa786). If an offer above the stop is still there, an earlier launch went to that, and a later one sees the new offer. If not, the stop is let go.
Stops below a task that had itself paused were exempt at first, and gave the same twin (a3cce5a).

A new check, that no breakpoint is passed in work that counts, then found four mistakes:

| mistake | fix |
|---|---|
| An attempt that its owner had lost spared nothing until its node had answered a probe. | The probe is gone. The second look does its job. |
| Only the nearest offer was looked at again. It had returned, to a parent that lived. | Any of them will do. |
| An attempt was over when it ended, though its result was kept and then adopted. | It is over when that result is dropped or refused. |
| A saved job ran unmarked under a new owner, which used an attempt's number again. After an attach, all its stops were let go. | The attempt that an attach finds is the current one. |

Later storms found three more (2b9df6f). An owner skipped an offer on a node whose joining it had yet to hear of. A task above a stop was discarded if it paused just before
its owner took it back. And late word from a saved job's earlier owner marked its successor's attempt as replaced.

## A lost channel is not a lost machine

An owner took the end of a channel for the loss of the node, and the session discarded the paused task there, on a machine that it could still see. The owner now says which
it was. If the stop's node still answers, the retry gets one try to adopt it. A second loss ends it, as a cut that lasts would use up the task's retries.

That was not enough for a client that is suspended for over 15 s. On real processes it had lost the session's channel too, forgot the marker, and ran the task again. A client
with a paused task now subscribes once more before it gives up. The price is that after a debugger is killed, a retry of such a task can wait 30 s and not 15.

## Taking a task back, for as long as it takes

The one try did not last. Under the [stricter check](56-what-a-fault-excuses.md), a paused task on a healthy machine was discarded in about one storm of 500, and in three ways:

| what happened | fix |
|---|---|
| An owner had two names for an adopted attempt, and reported the lost channel under both. The second counted as the second try. | Any number of tries. |
| Two resets came within a round trip. | The same. |
| The session had itself been out of reach, and heard of the loss before it heard from the node again. | Silence is no ground. Only an eviction, or the end of the session's own channel, is. |

The reason for one try had been that a lasting cut would use up the task's retries. So the owner now *owes* the retry, and pays only when no offer is left and the task has to run.
That also saves a paused task with `max_retries=0`, which used to fail at once. The session could have told the owner whether to pay, but it cannot know if the adoption will succeed.

## Each offer in turn

A launch went to the first offer at its place, and ran there if that had just ended, beside a paused second one (storm 1003226999 at 1d5f2e8). The table above rejected trying each, as it
"needs a refusal in the task protocol". That was wrong: a bounce is one. A node that has nothing to adopt now always bounces the task, which costs a round trip for each dead offer.
It also lets a node refuse an offer that it knows to be withdrawn, which had let a breakpoint be passed in work that counted.

## Telling the engineer of a second task

Unequal arguments give a second task, by design. `orphaned` came only when the retry ended, which it does not while the second task sits at the same breakpoint.

| option | verdict |
|---|---|
| Report any launch of the same function that adopts nothing | Not built. Every sibling in a fan-out is one. |
| Report a second stop in the same function | Not built. The same, and the second task need not stop. |
| **Report the launch of the same function at the same [turn](95-catch-and-attach-under-faults.md#a-ref-inside-a-container)** | Chosen, as `relaunched`. Threads can change the order, so it says "may". |

## What the seeds show

None of these runs had a fix made on it before it ran.

| run | at | twins | paused tasks ended | breakpoints passed |
|---|---|---|---|---|
| 400,000 storms from 1,201,000,000 | 70fdd48 | 6 | 0 | 5 |
| 400,000 storms from 1,202,000,000 | 7db76b5, before a rebase | 0 | 0 | 6 |
| 600,000 seeds from 120,000,000 | e1280b6 | 0 | 0 | 0 |
| 400,000 storms from 1,203,000,000 | 94ee6e0 | 1 | 0 | 6 |

The last twin (1203344658) was an earlier attempt that reached a frozen node late, which happens with no debugger too. The four others that were read were of [places after an attach](95-catch-and-attach-under-faults.md#a-ref-inside-a-container). Those are no longer excused, unless an ancestor had ended.

## Limits

- A doubted stop is let go only once its offers are [withdrawn](116-late-news.md#a-stop-that-is-let-go-and-then-adopted). Its work can still come to count, if a later stop puts it on offer again.
- A node that gives up on the session runs its part of the job undebugged, retries too, until the session has called it again. That can give a twin, and `breakpoints_dropped` is reported.
- A stop that is let go at the second look has already counted as a hit.
