# The second to come gives way

Subject: Adoption and second copies

## The problem

[The launch waits](130-the-launch-waits.md) covered one order of events: a task pauses, an ancestor is retried, and the retry launches the call again.
The second copies that were left had the other orders. The simulation could not count them, as its rule looked only at a copy whose retry began after the stop.
With a rule that looks at every later attempt's copy, and at an older attempt's launch too, 82 of 10,000 storms failed, saved jobs included. The old rule failed 5 of 40,000.

| order | what broke |
|---|---|
| The retry launches, and then the old task stops | An attach finds a task whose parent has ended by a sweep. It took that *parentless* task to be current. |
| The same, with ancestors known | Stops in an orphan were barred only by a launch at the orphan's own turn, and not by one that was merely its possible twin. |
| The retry's task stops, and then the old attempt's work launches | That work has no retry above it, so it never asked. |

## The rule

Of a stop and a launch that may be the same call, whichever comes second gives way. A launch waits, or is ended if nobody can read it. A stop is passed, with `breakpoints_dropped`.
The session sees both, so it decides alone.

- **Ancestors known.** Letting a possible twin run *supersedes* the orphan, by the same test that would have held the launch in a pause. No stop in a superseded orphan is shown.
- **Ancestors not known.** Every call names the nearest retry above it, unmarked calls too, and one with none carries nothing. Two tasks with the same one cannot be copies.
  The sweep reports the job's work below retries, by depth and function, and the session adds each launch that it lets run. A parentless task stops only if none of that can repeat it.
  Its stop waits for the sweep to end.
- **The older attempt.** The session's configuration lists the jobs that have a stop below a retry. Every launch in them asks.

## Options for a parentless task

| option | verdict |
|---|---|
| Show a stop only once every ancestor's owner has confirmed the attempt above it | The walk of an attach is that confirmation, and it cannot reach a parentless task. No task that outlives its parent could then be caught, even in a job with no failure. Not built. |
| The owner flags the children of an attempt that raises | Misses a parentless task whose grandparent fails after its parent has ended. Not built. |
| Report a retry's work only as it is marked | Built first. A silent node or another session keeps the marker from some of it. The sweep now reports it, marked or not. |
| Pass every parentless task's stop while any node has not answered the sweep | Built. A machine that the job had never touched then failed a step, in 3 of 20,000 seeds. It now applies only in a job that is known to have had a retry. |
| **Compare by function, depth and nearest retry** | Chosen. |

It errs towards passing the stop: the retry may be in another branch. That failed a step needlessly in 4 of 120,000 storms, with a true notice.

## A wrong guess

"A launch that a raising parent has left should wait, as it would have run with no debugger." It then ran at the resume, just before the task that counts stopped again.
That was most of the 8 copies left in 40,000 storms at that stage. Nobody reads such a launch, and the retry repeats its effects, so it is ended: while the job has a stop, and for a minute after.
Ending only launches of the stopped function was no better. Their parent read a lost ref and was retried until its retries ran out.

## Single faults, each from one storm

| what happened | mend |
|---|---|
| An orphan had ended while its `follow` was armed. It counted as in hand, so its twin did not supersede it, and its child then stopped. | A twin that runs always supersedes. |
| A task was adopted under one session and attached by the next. Its owner reported its failure by the adopter's name, which that session had never heard. | The attach reports that name. |
| A resumed task was adopted by a third attempt while the second's twin of it was paused. Then both were. | A superseded orphan is not adopted while a later twin is in hand. |
| An attach's report of a saved job's top-level attempt came after word of its failure, and erased that word. | A report of an attempt that is or was an orphan is stale. |
| Two sessions each had a part of a job, and one's sweep left out what the other had marked. | It reports all that the asker has not marked. |
| A node refused a sweep, as another session had the job's tasks there, and later marked their children for the asker. | A node that refuses does not go on looking. |
| Two sessions each had a part of a job, and the retry's launch asked only its own. | The other session's part counts as a silent node's does. |
| A catch gave a job up while its client was frozen. A task that still had its marker was then paused, and the client woke, dropped its own marker and retried. | A stop in such a job attaches again. |

## A wrong answer

Ending replaced work is right only if the session's judgement is. An attach stands in for a saved job's top-level task that has ended, as the job's next owner would run that again. It always named attempt 1.
A session that knew attempt 1 to have failed then ended all that a later attempt had returned, and the client's refs were lost. The job's owner now keeps the last attempt's number.

## What stays

An attach cannot reach a task whose owner has just died, and no sweep takes it, as its parent seems to live. Until the eviction ends it, its children are retried without asking.
Two storms showed a copy there, beside a stop in the same doomed work.

Work that a replaced attempt had launched *before* the retry's task paused runs on beside it, as it does with no debugger. It cannot stop. To end it the session would have to know every
task of the job, and the pause would then change what outside services see.
