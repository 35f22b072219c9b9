# `catch` and `attach` under faults

Subject: Attach, catch and a session's life

## The problem

The [fault run](55-independent-check.md#the-whole-check-again-on-bad3ea9) saw a match run on while a sibling's machine was silent. The session got
`attached`, and no word of the match. A caught task that was lost before its stop also spent the catch. Reading the code showed three causes:

- The attach waited 4 s for every hop, and the node kept a match for 2 s.
- Any gap in the job refused the match, although only its ancestors matter.
- The attach made the match a debugged task before the session had taken it, and nothing undid that.

## Which machines a match needs

| option | verdict |
|---|---|
| Only report the match that ran on | Honest, but the task that the engineer wanted is gone. |
| Wait until every machine of the job answers or is evicted | Not built. The wait delays the task as a pause does, so it protects nothing in another branch. |
| **Take it once the attach has come down to it** | Chosen. Its ancestors then ask before a retry, which is all that adoption needs. |

With a sibling frozen, the stop comes within the test's 2 s, where it never came. Below a silent ancestor the match waits, and the session tells its node so four
times a second. A node still lets go after 2 s without that word, so a frozen debugger costs production what it did. The wait ends after 10 s.

If that ancestor is evicted, the match is doomed and must not stop. No test for that is needed: neither the tree nor the sweep ever reaches it.

## Stopping the retry

| option | verdict |
|---|---|
| A "stop at entry" flag in the owner's marker | It covers the task's own retry. An ancestor's retry launches another task, and a saved job's may start unmarked. |
| Open the catch again when the loss is reported | The retry can get there first. |
| Leave the catch open until the stop | Every match in the cluster makes a round trip to the session, for seconds under a fault. |
| **Until the stop, the catch stays open for the match's job** | Chosen. A second match of that job waits in line, and takes the place of one that is lost. |

So the stop spends the catch, and `attached` and `caught` come with it. The attach is passive throughout, which removed its `only` field. The owner's marker stays passive, so
when a caught task or an ancestor is retried, the session publishes the task's place. That closed a hole that nobody had reported: a caught task that was lost together
with its parent lost its breakpoints, under a `breakpoints_kept`.

A job from which nothing was taken is given back. That word follows the marker down the tree. A plain broadcast would miss a marked launch that was on its way.

Eight of the nine cases in `test_catch_faults.py` failed before (116b8f4).

## The limits of an attach

Unmarked work records no ancestry, and must not pay for any. Each limit was held against that.

| limit | harm | outcome |
|---|---|---|
| A saved job's owner is lost between marking its tasks and saving the marker | second copy | Fixed. It saves first, which delays the marking by one write. |
| A `follow` lands in an unmarked job below a silent machine | second copy | Fixed. The landing waits up to 3 s for the attach, and is otherwise `MachineLost`. It was shown after 1 s, with no ancestors. |
| An ancestor ended before the attach | second copy | Fixed if the retried task is a known ancestor. See below. |
| The same, and the retried task is not known to be an ancestor | second copy | Stays. An equal call below it may be another task, and adopting it would lose an execution. |
| A ref inside a container, from before the attach | second copy | Fixed. See below. |
| Timeouts between a stray and the top task | timeout | Stays, as in [entry 6](06-tasks-that-outlive-their-parents.md). Those that wait on it are held. The others could be held only with every shallower task, and promise 3 says that unrelated timeouts fire. |
| A value went to a queued task, or to an heir | `TaskFinished`, never a wrong landing | Stays, as in [entry 8](08-a-wait-is-not-a-read.md). It could be narrowed, by a count of hand-outs and a bit in each returned value, but both are on unmarked work's path. |

### A task whose parent had ended

Returning a child's ref is common, and such a child got a twin whenever its grandparent was retried. Its true place is a hash of a call that no longer exists.
What is left is its own call, its depth, and its nearest known ancestor. Entry 50 rejected guessing, since the wrong child is a wrong answer. But equal calls
below one retried ancestor are interchangeable, provided that only one of them adopts the task.

| who makes sure of that | verdict |
|---|---|
| Nobody: the likeness is the place | Two equal calls get one value. `test_attach_faults.py` has that job. |
| The paused task's node | The loser cannot go on to the next paused task. |
| **The session gives the made-up place to one launch** | Chosen. One round trip, only for a launch that resembles a survivor. Adoption itself is unchanged. |

The two losing designs were not built. A task's made-up place now always comes from its id. A returned one used to get the place of a direct child with the same call.

The simulation excuses every twin below an ancestor that had ended. As an experiment, that was cut down to ancestors that crashed before the stop. On seeds 60,200,000 to 60,399,999:

| at 4c5bf15 | seeds with a twin |
|---|---|
| with the likeness switched off | 59 |
| with it | 42 |
| with it, and the usual excuse | 0 |

So it removes under a third of them, and the excuse stayed until [118](118-heirs-of-a-paused-task.md#why-the-simulation-missed-them) narrowed it. Of the eight that were read, most retry a task that is not a known ancestor. In one that was a saved job's top task, which had
ended before the attach. That case has since been mended, by a made-up hop for the top task, which a backtrace shows as `<saved job>`. In two the attach met what was left of an earlier attempt. Not every cause was traced.

### A ref inside a container

A place names a ref by the call that made it, and before an attach nobody records that. This limit was first kept, as only the ref's value could show two calls equal, and a launch must not wait for it.
The [audit](89-what-an-adopted-task-has-read.md) has since made it safe to adopt first and compare later. What was left was to tell `f([a])` from `f([b])`.

| option | verdict |
|---|---|
| The first launch that is equal but for its refs | Not built. In a merge tree all are, so most paused tasks would go to the wrong launch, get a twin, and run again. |
| **The same, at the same *turn* among the parent's launches** | Chosen. Unmarked work pays one increment and one store for each launch. Threads that launch in another order still get a twin. |

Which calls need that was built twice.

| option | verdict |
|---|---|
| Those with a ref that has no name (9066825) | Of four twins that were read, of six in 400,000 storms, three were refs with a *wrong* name: a child's `put` passed for the parent's own, and a returned ref for a direct child's. |
| **Every call with refs by a parent that was running at the attach** (7db76b5) | Chosen, and shorter. A true place is still tried first. |

The fourth was a launch whose own place led to a stop, and that took the place of an earlier attempt's leftover instead.

Nothing says what a task read before the attach, or what its ended children did. So the attach carries down a digest of each value behind the task's refs, and the task counts as having read them all.
If one differs in the retry, it runs again after it ends, even if it never read that one. A task whose parent has ended has nobody to say which values there were, so it is matched only if its owner has them all.

That missed a ref that got its value just after the attach had passed its owner. A child read it and ended unmarked, and two values reached one answer (storm 1203069528 at 94ee6e0).
So a task that has launched anything also asks for the values that it lacks, and counts as having read those. What is left needs the ref's owner to be lost within that round trip too.

## Two catches of one function

An outside check found this with no fault. A task was tested once, so a match that a full catch turned down never reached a second session's, which got 0 to 2 of its 3 stops in 6 of 12 tries.
An attempt now remembers which catches it has matched, and is tested against the rest.

## An attach that raised

The outside check also saw an attach time out on a flaky control leader, blame the healthy owner, and then take effect. Undoing it would mean taking breakpoints from running tasks, and
telling its marks from those of a job that the session had marked itself. So the owner only reserves the job, and marks it when the session confirms that it still waits. That costs one round trip.
One gap is left: an owner that is lost between saving the marker and saying so leaves its successor attached.

The first version had two faults, and 13 of 40,000 seeds showed them. It took a catch's report for its own, and it confirmed after the session had ended, which hung the job.

## The fault run

Seed 201 ran once at 8073b2b, for 34 episodes with 20 engineers, on a development build. It broke no rule, and all 111 catches got their stop. A seed does not fix timing, so the tests above are the better evidence.
