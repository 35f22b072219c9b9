# The million, and what is left

Subject: The simulation and fuzzing

The goal was a million fresh seeds and 300,000 storms with no wrong or second value, no second copy, no hang and no silent breakpoint.
It is met for answers, hangs and breakpoints. **It is not met for second copies**, and some timeouts and races still see a pause.

## The count

Seeds run from 300,000,000 and storms from 1,300,000,000. No fix was made on any of them. The system was still changing, so the run moved to a later commit
part of the way through, and no one commit has had the whole million. A seed counts under the first rule that it breaks.
The first two kinds of copy do not end a run, and are counted each time that they are seen, so several can be one seed's.

| | seeds at 0f4825c | seeds at 61c3d7d | storms at 0f4825c | storms at 61c3d7d |
|---|---|---|---|---|
| runs | 600,000 | 400,000 | 180,000 | 120,000 |
| a wrong answer | 0 | 0 | 0 | 0 |
| a hang | 0 | 0 | 0 | 0 |
| a breakpoint passed in silence | 0 | 0 | 0 | 0 |
| two tasks read different values under one id (below) | 1 | 1 | 0 | 0 |
| second copy: a keyless job whose submitter is not debugged | 27 | 22 | 408 | 237 |
| second copy: from a retry that began before an attach | 21 | 17 | 27 | 5 |
| second copy: any other | 19 | 5 | 22 | 19 |
| a paused task is declared failed | 0 | 1 | 0 | 0 |
| a timeout fires, and no fault explains it | 31 | 5 | 57 | 14 |
| a timeout fires late | 15 | 4 | 9 | 5 |
| a race or a deadline goes the other way | 13 | 14 | 1 | 2 |
| a step ends late or stays armed | 10 | 6 | 1 | 1 |
| a `follow` lands on another reader | 0 | 1 | 1 | 1 |
| a debug message with no session | 1 | 2 | 0 | 0 |
| a node keeps a value or a timer | 2 | 1 | 1 | 0 |
| a task runs twice with no fault | 1 | 0 | 0 | 0 |

The same programs broke a rule in [2.9% of seeds and 9.6% of storms](146-untidy-programs.md#on-the-old-design) on 0.3.0.

An earlier run at 518a17d had 500,000 seeds from 200,000,000 and 120,000 storms from 1,200,000,000. It had no wrong answer and no silent breakpoint, but three hangs, and one evicted node that moved a paused attempt.
Two of the hangs were steps that held a launch, and were mended by bounding that wait. The third was worse than it looked:

**A task that submitted a lost ref saved the job all the same.** Its node then held the ref as lost for good, even after the owner was back, and every retry there failed.
With a key, the retry would also have been given the job with the error in it. The simulation could not show that, as its keyed jobs in tasks take no refs.
Such a task is now retried, as one that reads a lost ref is (61c3d7d). One that is paused inside its `submit` just then still saves the job.

## What is left

| kind | what is known | seeds |
|---|---|---|
| Two values under one id | Each was traced. An adopted task read its adopter's ref, once, under the old id, while a leftover of the raised attempt read the old ref. That is [the design](132-an-orphans-refs.md), and no answer rests on both. The oracle allowed it only after a fault, and now also after a raise (a5baa06). I did not run them again. | 300570183 at 0f4825c, 300632689 at 61c3d7d |
| A keyless job's copy | The session has the job and not its submitter, so nothing asks it before the retry submits again. Mending it means taking over a job that nobody asked to debug. | counted only |
| A copy from before an attach | The retry was running before the session came. | counted only |
| Other copies | Few were traced. After an attach, a reordered launch with a small random argument is [taken for a sibling](131-telling-a-twin.md). A leftover that is being stepped can launch a copy. Others follow several failures at once. | 1001001597, 1001029596 at 96083e5 |
| Timeouts that fire | The three that I read came in a retry after a suspended client. Fixes for that lie between the two commits. The rest were not traced. | 400015482 at 0f4825c |
| Late timeouts | In those that I read, the task that was waited for was being held as a possible twin. | 400011707 at 0f4825c |
| Races and deadlines | Not traced. Each can change a job's answer. | |
| A debug message with no session | In the one that I read, a task opened a keyed job again, and its node asked for the job's pace. It costs one message. | 300224695 at 61c3d7d |
| The other rows | Not traced. | |

## What the simulation does not show

- Its workers and tracers are models. Python's own timeouts, as in `asyncio.wait_for`, are not in it, and neither is a node's memory.
- No two calls in a program are equal, as each names its script.
- It has no `drain`.
