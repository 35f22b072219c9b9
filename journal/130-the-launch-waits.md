# The launch waits

Subject: Adoption and second copies

## The problem

In 0.3.0 one comparison, the *place*, answered two questions about a retry's launch: may it run now, and may it have
the old result? The first needs a generous match and the second a strict one. On real processes, with one kill or none:

| program | what happened |
|---|---|
| The child is a closure over a random value | A wrong answer. |
| The parent passes a dict in another order | 8 of 8 cities got another city's price. |
| The parent passes a time, a uuid or a seed | A second copy ran beside the paused task. |
| A caught task's parent returned its ref | A second copy, with equal arguments. |
| A paused task and its grandparent die together | The retry ran through its breakpoint. |

Every owner also decided alone, from a published list of offers. So a new stop could be *in doubt*, an attempt could
have several owners, and a result had to be audited after the fact.

## First, the key

The wrong answers were mended in the old design (6b1ee04): the key got the code, the function's pickle, the number of
results and the order of dicts. Reading the digest for that showed two more holes. It was blind to sharing, so
`f(a, a)` equalled `f(a, copy(a))`, and to the order of a set of numbers, which is the same in every process.
Only sets of strings are still unordered. The key now has every option too, as `node=` can be all that tells two calls apart.

## The design

A marked retry asks the session before it runs. So does every launch below it. The session
has one table, and one function decides (`session/src/engine/launches.rs`). Keys are sent only for an orphan and for
a launch of its function, so no marked launch hashes more than 4 KiB unless something has failed.

| option | verdict |
|---|---|
| Each launch visits the orphans' nodes in turn, which compare the calls | Not built. It needs no key on the wire, but N paused siblings cost N² visits, in two passes. |
| Adopt only the paused attempt, and rerun all above it | Not built. A parent in between that draws a random argument would make the paused task run again. |
| The launch waits beside the orphan, which keeps its owner, and the keys are compared when it ends | Not built. Holds, aborts, `follow` and output would each need a second addressee, and the verdict two heirs. |
| **The orphan changes hands in one step** | Chosen. |

So the invariant is not "one owner for life" but **one owner at a time**. The old owner is told that the result is
lost, which ends the replaced work above it. That removed the list of earlier owners, and refs with two heirs.

The session compares keys, but the orphan may read another value meanwhile. So each key has a version, and the node
hands the orphan over only if the version is its latest and its inputs have not changed. Otherwise the launch bounces
and asks again. Nothing is left to check at the end, so there is no audit.

## Stops in replaced work

0.3.0 let them run on unseen, which passed breakpoints in silence. They are now ended, as the loss would have ended
them. Below a parent that only *raised*, children run on with no debugger too, so those are let go with `breakpoints_dropped`.

A hold need not outlive a detach, as was first planned: an adoption is complete when it is reported, and a detach ends every pause.

## Wrong guesses

- "Launches need ask only while the job has orphans." That was a flag in the marker, which the session cleared. It missed retries from before
  an attach, and stops whose ancestors an attach had not learnt. The attempt numbers in the lineage say the same with no state (77590c2). The price is a round
  trip to the session for each marked launch below a retry.
- "A wait ends when a stop changes." It also ends when a step from that stop fails, and seeds hung. The session now compares what it has in hand at each turn.
- "Only a catch's match needs its retry to be debugged." So does any task in a caught job that a step has come to.
- "A step is as good as a pause." A user can always end a pause, but a step may wait for the very launch that it holds up. That was 11 hangs in 30,000 seeds.
  So each wait on a step has a limit: 30 seconds for a relative, and 60 for an orphan's read of a lost ref.
- "An orphan that can no longer be adopted is of no concern." It may still be paused, so its twin waits all the same.

## Measured

Untidy programs, at d949308. The copies are beside the two kinds that the oracle counts apart, which are the first two below.

| | seeds | wrong values | hangs | second copies | timeouts and `follow` |
|---|---|---|---|---|---|
| plain, from 530000000 | 40,000 | 0 | 0 | 1 | 2 |
| storms, from 1520000000 | 40,000 | 0 | 0 | 4 | 12 |

The storms are not fresh: an earlier run of them showed the last fault that was mended.

The code did not shrink as was hoped. The redesign took out 161 lines of source, and the mends since have put back as many.

## What still starts a second copy

| case | why it stays |
|---|---|
| A keyless saved job whose submitter is not debugged, and is retried | The session would have to take the submitter's job, which nobody asked for, and which bars others from it. |
| A retry that ran before the attach came | Its launches never asked. |
| Two keyless jobs that were both let run before either paused, or a `follow` that lands in the old one later | A saved job is not the debugger's to end. |
| After an attach, a launch that comes sooner than the paused call did, and differs in a small value | To hold it would stall every parent that waits for its children in turn. |
| A stepped leftover launches what the retry already has paused | Only the later attempt's launches are compared with the earlier one's. |
