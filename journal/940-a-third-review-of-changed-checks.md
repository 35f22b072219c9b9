# A third review of changed checks

Subject: Tests and their reviews

A model that wrote none of them read the tests and oracle rules that were changed, moved or removed between 208998b0 and **4ada407f** (model-made). Where a test's program had changed, it ran
the old one on the new build, which showed what reading had not. It found these weaker than what they replaced.

| check | outcome |
|---|---|
| "changed object loses an attribute" had gained a `str()`. Without it the task returned a stand-in in place of 5, with no error | Restored, and mended: it raises. Other stand-ins still go into a result, and raise only when used |
| Four tests of a frozen client or frozen nodes now closed the connection, so silence alone was not tested | The silent forms are back beside them, and pass. They need no adoption, as nothing is retried |
| The late voter that missed nothing was stopped before the rest | The old order is back beside it, and passes |
| The test that every possible twin waits did not count one of its three launches. That one runs if its noise is behind a ref, as a known sibling may | All three are counted |
| The new test of a parent's timeouts starts each wait only once the child is paused | A second starts them 0.3 s before the child's breakpoint, and passes |
| The plain cached set-up that empties a file had no exact successor | Added. It raises, and the rows stay |

Two known issues had left the README, and were neither mended nor in the manual: SQLAlchemy's database in memory, which the manual contradicted, and the time that a preloaded library notes. The manual now states both.

[The price of letting keyed jobs run](872-no-closest-launch.md) breaks the promise that a retry's second job does not start during the pause. A job with a new UUID for its key and the time among its arguments
waits on 0.5.0, and now runs. It has a row and an expected failure.

## Left as they are

- The other changed programs of module state that were run in their old forms raise `StateError` with the remedy that their tests now apply.
- "As in Ray" compares a run with `module_state="fresh"`, so an error that both modes share would pass. The outputs of 11 of those 17 cases were read, and each is what a fresh import gives.
- An adopted task's `task_id` is no longer compared with its launch's. The manual says that they differ.
- An engineer can no longer read a format 1 job that her task submitted. An operator can.
- Each row of the known issues names a test that is marked as an expected failure, and each such test has a row. Many marks are not strict, as load can hide their bugs.
- The check that [the last review](468-a-second-review-of-changed-checks.md) could not restore is back, with the same program: `test_a_module_that_is_used_as_a_value_leaves_unread_globals_at_home`.

## The oracle

It was only read: no seed was replayed. The generator, the timings and the fixed seeds are unchanged. Two excuses went, and these came, so a count of failing seeds is not comparable with 0.5.0's.

| new excuse | verdict |
|---|---|
| A leftover that starts after an adoption, and in no pause, is no copy | Sound. It is older than the paused run's present line, and such leftovers were allowed before |
| A launch in a job that was submitted twice, or a leftover's, may wait for its twin | Sound, as a launch that might be the same must wait. Both need a paused task of that function, or one below it |
| A step may be refused for a silent machine, with no real retry | Looser, but that is the rule for a stop that may have a copy. The machine must really be harmed |
| Faults count from a run's start less its ancestors' pauses | Sound, as the undebugged run would have met them. It is the widest: the window grows, and does not move |
| A cancelled task whose channel was lost need not hold its ancestors | Sound, as its caller already has its answer |

These excuses of the oracle were [later taken out](886-a-full-count.md#without-the-six-excuses).
