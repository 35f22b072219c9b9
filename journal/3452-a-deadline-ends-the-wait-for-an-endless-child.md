# A deadline ends the wait for an endless child

Subject: Saved jobs and their store

**Found by** a model's review of [the join](2491-a-saved-job-ends-when-its-tasks-have.md). A saved job whose task left an endless child never ended, whatever its `deadline`.

**Cause.** The child inherits the deadline. When that passed, its refs failed and it ran on, and the join went on waiting for it.

| option | verdict |
|---|---|
| The deadline counts through the join, and fails the job | Reasoned. A booking that was made in time would be stored as failed, and be retried, because its receipt was slow |
| The join stops waiting as the child becomes late | Reasoned. The job would end beside a child that is a moment from its own end |
| **It stops waiting 10 s after that, and the job keeps its value** | Built |

The join is there so that a lost child is retried. A late task is never retried, so no work is lost by not waiting for it. The 10 s are a choice, and were not measured. They do not run out while a pause holds the child.

**Cost.** A job with a deadline can succeed while a late child still runs, as it already could if the deadline was the child's own. With no deadline, the wait has no end.

**Test.** `test_a_deadline_ends_the_wait_for_an_endless_child`.
