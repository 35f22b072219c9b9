# A cancel after a deadline ended nothing

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. After `DeadlineExceededError`, `cancel` left the late task's child running, and likewise a late task whose ref had been returned.

**Cause.** By then nobody had a record of the task that the ref named.

**Fix.** The cancel of a late ref is told to every node. See [1439](1439-cancels-by-trail-and-lineage.md).

**That was not enough.** The new test failed once in 40 runs. The likely cause was that the parent's own exception, from its `get`, had reached a starved client before the client's timer rang. The ref then looks the same to its reader, but counts as finished.
A scene showed that order. An exception after the deadline now ends the attempt as late.

**Tests.** `test_work_that_runs_on_after_its_deadline_is_cancelled`, and the scene `an_exception_after_the_deadline_does_not_beat_the_owners_timer`.
