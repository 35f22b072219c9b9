# A job that is submitted again

Subject: Adoption and second copies

## The problem

A task calls `submit` with no key, and an engineer catches or attaches to that job. The submitter is production work, so nothing asks the session when it is retried.
The retry made a second job, which ran beside the paused one. This was the most common break of promise 3: 329 sightings in 150,000 storms at a285c48,
and 6 of 18 such jobs on real processes. It needs no fault of a machine. A key made from a time or a uuid has the same effect, so the fix never asks whether there was a key.

## The rule

Promise 3 says that the retry's call "does not start while that one is paused". So:

- A twin job that has not started waits. Its `submit` returns as usual.
- A twin that had started before the stop runs on. It is a saved job, and "the job runs to a result". But it starts no task of the paused task's function and depth.

The simulation now holds a copy in another job to exactly this. It lost its excuse for unknown submitters and its second of grace, and it no longer counts a copy that started
before the stop was shown. The fault run lost both of its known breaks of this kind.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Attach to the submitter's job too | It takes a job that nobody asked to debug, and bars other sessions from it. It does nothing for a twin that has started. |
| Give the retry the old job | That changes what an undebugged program does, and other arguments need another result. |
| The store marks a new job whose origin has a marked one | It would survive a cut link, as every `submit` passes the store anyway. But each sibling becomes one session's, the replicated state needs an index, and a started twin is missed. |
| Hold every job of that function from a retry | A retried dispatcher would have its whole stream stopped by one pause. |
| **A standing order on every node** | Chosen. |

## The design

**A call carries its origin:** the attempts above it that were retries or submitted a job, the nearest 8. A call with neither has none, and its encoding is unchanged, as the origin
is a variant of its own. A launch pays one copy of an empty `Option` and one comparison, and an arriving task one test of an empty map. I did not time that. By the encoding, a listed ancestor adds about 45 bytes.
Format 1 is untouched, and the fixture of format 2 has a job with an origin.

First attempts are not listed, or every task would pay. So a retry between the top-level task and the submitter is taken to be above both jobs, which can hold a job needlessly.

**The session puts a guard on every node** for a stop in a job that a task submitted, and shows the stop once they have answered, or after 1.5 s.
A job that was marked from its start needs none while nothing has failed, since its retries ask. That keeps a question to 800 nodes out of an ordinary step.

**The new job's owner decides,** as one submitter's jobs all have the same owner. It compares the leaves of the two calls, as in [entry 131](131-telling-a-twin.md): a job runs once another
lacks strictly less. Of one attempt's jobs that lack the same, one waits, and the one at the paused job's turn is preferred. A retry that went on to 19 other orders had one held.

**Executors hold the tasks of a twin that has started.** Its owner names it to the session, and a second order names it to every node.

## What each part gains

Second copies in programs with a keyless job, in the 30,000 storms from 1,400,000,000, at c197438 with one part taken out:

| | seeds with a copy |
|---|---|
| all of it | 0 |
| the stop is shown without waiting for the nodes | 10 |
| no hold on a started twin's tasks | 22 |

The first row is from a run of 100,000 storms at 492e96c, which had no such copy. A later run of 200,000 had four, from the last of the wrong guesses below. After that was mended, 20,000 storms had none.
No run of plain seeds was finished.

One fault run (seed 21, 14 engineers, 17 episodes) had 7 caught keyless jobs whose submitter or its parent was retried, and no copy. It broke one rule, by a `cancel` that did not return.

## Wrong guesses

- "A job that still runs is known to its owner." Its top-level task may have ended, with children still running. Three of the first 40,000 storms had a copy, and they went with this fix.
  Any node with a parentless task of such a job now reports it. The calls cannot be compared then, so up to 16 jobs of a submitter count as twins.
- "With a die roll as its noise, only the twin waits." A sibling that draws the paused job's old number lacks only its city, and the twin only the number. Neither is closer, and both wait. The test was wrong.
- The first version sent a new order at each stop, so a catch of 1,000 jobs would have sent 1,000 growing lists to every node. One order is now under way at a time.
- "An executor can check a task as it arrives." It knows the function's name only once it has the code, so a node that was new to the job let the task start. The check now comes just before the queue.

## What is left

- A node that the session cannot reach has no guard, and starts the twin of a job whose submitter is not debugged.
- A retry reorders jobs whose calls differ only where the leaves do not reach, as inside a value of over 256 KiB. The one at the paused job's turn waits, and it may be the wrong one.

Neither was seen in a run. One thing was, and is not traced: in another fault run, a client's `get` above a waiting twin timed out, as the client came out of a freeze and its task's machine was cut off.
