# The seeds that were not twins

Subject: The simulation and fuzzing

## The problem

A few seeds in a million still broke a promise. This entry has those that were not about duplicates of a paused task. Storms found
most: at d83e5d3, 13 of 760,000 storms failed, and 3 of 1,520,000 ordinary seeds, counting every rule.

## A session's word, and a retry

A node with no lease moves a paused thread on its session's word, so that debugging goes on with no majority of voters. That is safe
only if no retry starts while the word holds, and no word follows a retry. There were three ways round that.

| order of events | fix |
|---|---|
| The session gave its word and detached, which freed the retry at once. | An ended session gives its word for one more second, and owners hold back a retry after an eviction for two (cdb18f0). |
| The session came back from an outage, allowed an heir's retry, and gave its word before its own news of the eviction came. | An owner names the latest evictions before it asks. The session gives those nodes no word, and waits out any that it has given (3750398). |
| The owner had lost the session, and retried without asking. | Such a session waited 250 ms for news before each word (3750398). That margin is [gone](#a-word-with-no-margin). |

Only these were built. The others:

| option | verdict |
|---|---|
| A detach needs a lease | Simplest. But with no majority, a clean detach would leave its tasks paused. |
| End in two rounds, stops first and owners after | One node is often both, and a killed session has no second round. |
| Ask every subscriber before each word | A round trip to all for each second of stepping, and it waits for the very nodes whose loss took the majority. |

The cost is that a machine which is evicted within two seconds of a detach has its formerly marked tasks retried up to two seconds later, with timers held.

### A word with no margin

News of an eviction can take over 250 ms in a large cluster ([83](83-fourth-review.md#where-two-changes-meet)). And no wait would be enough, as the node can be evicted just after
the word is given. Only the last of these was built (64756d0).

| option | verdict |
|---|---|
| Scale the wait with the cluster | Still a margin. |
| A session that has lost a peer gives no word | It cannot tell a dead peer from one that is cut off. Debugging with no majority would end after 15 s. |
| Always ask the gateway | Simpler. But a node that reaches too few voters for a lease, and too many to be evicted, could then never be stepped. |
| **Such a session asks first** | Chosen. |

It asks its gateway, and each peer that lost it and has been heard since. One that has a lease refuses, as a majority is then at work and the node
needs no word. So does one that knows of the eviction. An owner that agrees holds back its retries from that node until the word has run out. What remains needs a gateway
with no lease, and an owner that the session cannot reach.

At first a refusal failed the node's steps at once. The simulation showed that just after a majority returns, the gateway can have its lease first. The node now gets 3 s.

## A session that only some peers lost

| fault | fix |
|---|---|
| An owner that lost a live session told its executors. One that had no breakpoints yet then unmarked every owner's tasks, unreported. | The word frees only the sender's tasks (812a2f5). |
| A node that lost the session came back after the session's one probe had failed. Its tasks passed their breakpoints with no event (78821017 at 67864b7). | `breakpoints_dropped` comes whenever it is next heard (64756d0). |

## A ref that reached the client as a loan

This needed no debugger, and no fault until the end. Refs inside a returned ref pass to the caller's owner, so that they outlive their
machine. In one storm the client had only a loan of one, and lost it with a node 13 s later. A seed fails only if that node then dies, so I
added a temporary rule: with no fault, a client keeps no loan. It broke in 3 of 30,000 seeds, and showed three causes.

| cause | fix (4608f78) | in 200,000 seeds after it |
|---|---|---|
| The heir's node had also borrowed the outer ref. The borrower's copy came first, and the heir's was declined. | An heir stops being a borrower. | 3 |
| The outer ref came back to an earlier owner, where the refs in its value still belonged to a task that had ended. | They go to the new one. | 1 |
| A task at an earlier owner returned the inner ref, which overtook the value that brings its title. | A client fetches whatever it is only lent. | |

The third left a client with a loan if it dropped the outer ref in that instant. [Receipts](106-receipts-for-returned-refs.md) closed it: no task at an earlier owner can read the outer
value, and so none can return the inner ref, before the last heir has that value and the titles in it.

One later storm showed the opposite: a title given away. A pending ref in a saved job's result has no maker, so any task that held it
could return it as its own. Its caller's worker then crashed, the ref was abandoned as that caller's child, and the job saved it as lost. Such a ref is now only lent.

## A result that its own node borrows

A node can own a task, free one of its results, and borrow that back. Three places took `call.results()` for the task's own. An heir that ran the call again
dropped the lender's answer, and the reader hung. The task's pace overwrote the lender's, and a timer ran under a pause (both 41a3cf9). And a
lost heir's ref was kept for as long as it was pending, which for a borrowed one that nobody reads is for ever.

## The others

| fault | fix |
|---|---|
| `pause` of a task on a silent machine took over 5 s to fail, as its attach outwaited that machine first. | The step depends on the machine from the start. |
| A `pause` that took over 50 ms to land was urged, which let a wait behind its task take the slower result. | A step that stops a task where it is needs no urging. |
| A launch asked the session for a second made-up place, was refused, and asked again: 778,595 events in one seed. | It does not ask. |

**A flaky test was a real fault.** `test_full_disk.py` once got redb's "No space left". A checkpoint is due after a sixteenth of the free
disk, so on a disk that something else has filled it is due at once. Its write failed, which stopped the replica and its reads. The test had usually
freed the disk before the next look, 250 ms later. With a second's wait it failed 4 times of 4. A checkpoint now waits for room.

## Where the checks were wrong

- A lost machine's five seconds counted from its silence, though a deaf machine can pause a task six seconds later.
- A thread that paused while an interrupt was on its way counted as a paused attempt that moved. No node or session had heard of that pause. Holding
  back the interrupts of all traced tasks would let an evicted node's running ones go on for longer. My first change missed the landing of a step.
- A node released a thread while it had a lease, and froze before the worker had read that (1075818971 at 67864b7). The check still counted the thread as paused (8e05614). No fence
  can close this, as a freeze can follow any test of a lease.
- After a lost channel, a session's release of a stop that it had forgotten was taken for the order that had raised `MachineLost`.

## Timers and races

| seed | wrong | what happened |
|---|---|---|
| 1003222390 at 1d5f2e8 | the system | A `get` held a value that had come too late, and sat out its timer while an adopter's timeout ran. It now times out at once. |
| 78136246, 1077410429 at 67864b7 | both | The same. The timeout was right, as the task had been made late by another's pause, and the check knew only of its own. |
| 1073309459 at d83e5d3 | the system | A `pause` that was slow to land let a wait through. That had since been mended. |
| 77629403 at 67864b7 | the system | A `follow` let a wait through for a task that had no way to the ref. A reader's worker must now hold it, or a value with it inside. |
| 71635274 at d83e5d3, 76219261 at 67864b7 | the check | A task was cancelled too late and returned the followed ref. The plan had forgotten what such a result holds. |
| 21428983 at 2b9df6f | the check | The wait was for a ref of a client that had been killed, and no pause held it up. |

## What is left

At 67864b7, with all but one of these fixes, 7 of 1,400,000 fresh ordinary seeds failed, and 6 of 700,000 storms. For ordinary seeds that is no better than
before, though the checks changed in between. One of the storms led to the last fix (953f516).

| seed | rule | what is known |
|---|---|---|
| 77331480 at 67864b7 | with no fault, each task runs once | Not traced. A task never ran, as when a ref was freed before its borrower reached the owner (since mended, 9fdb0dd). |
| 1077708379 at 67864b7 | a paused task is never duplicated | The check's. The copy was the earlier attempt, which was queued on a node that its owner had lost, and started late. |
| 1078407715 at 67864b7 | no breakpoint is passed | A caught saved job lost its owner. The session counted the next owner's attempt 2 as failed, but its own `Leave` had already freed the task to run under that number. The catch matched it, and its stops were let go. Mended in 9066825. |
| 1000102726 at 1566004 | a step fails only for a reason | A node with no lease lost the session, which came back and attached anew. With its lease, the node then acted on the old loss and dropped the new work too. That is [now reported](116-late-news.md#the-others). |
| 1107223192, 1107151287 at e57c956 | a paused task is never duplicated | Not traced. |
| 1107209115, 1107134453 at e57c956 | no breakpoint is passed | The session let a stop go below a retry, and that work then counted. Two ways to that are [closed](116-late-news.md#a-stop-that-is-let-go-and-then-adopted). |
| 107127162, 1107112417 at e57c956 | other timeouts fire as usual | The first was the check's, which allowed no time for a lost session's last word after a catch. The second was not traced. |

Three steps that did not end are mended in [107](107-what-a-step-needs.md). After that, at e57c956 and with stricter checks, 2 of 300,000 fresh seeds failed (`--from 107100000`)
and 5 of 150,000 storms (`--from 1107100000`). None broke a rule for steps or for the fence.

A session that is cut off together with an evicted node cannot tell that from a lost majority, and goes on giving its word.
