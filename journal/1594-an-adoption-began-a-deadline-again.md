# An adoption began a deadline again

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). After a parent's crash, work of 4 s met `deadline=3`.

**Cause.** Only the owner judged a debugged task, and the adopting launch counted from its own start.

**Fix.** [1593](1593-a-deadline-was-not-charged-for-other-waits.md)'s rule: the executor has counted all along, and judges the result. Shortening the new launch's deadline by the attempt's age was not built, as that age includes polls of a paused child.
An adopted task that never ends still fails by the new owner's count, so up to one deadline later.

**Test.** `test_an_adopted_task_misses_the_deadline_that_it_would_miss`.
