# A catch that never matched timed production out

Subject: Attach, catch and a session's life

**Found** by a model that tested da515c39. A task of 0.1 s with `timeout=2` failed in every call while a catch by line stood on its loop, and the session heard nothing.

**Cause.** Each pass of the line was tested at the task's expense. Only traced threads had a meter, and a watched task is not traced.

| option | verdict |
|---|---|
| Only leave the time out of timeouts | Answers are right, but a task can be slowed thirtyfold for as long as the catch stands |
| Only give each attempt a budget | A task with less slack than the budget still fails |
| **Both** | Built |

**Fix.** A watched attempt has the meter that traced threads have, and reports its pace in the same way. So its own timeout and its callers' leave the tests out.
On Python 3.11 the other lines of a traced frame are counted too. After a second, and a tenth of its own time, the attempt runs on unwatched, and `bad_condition` says so.

**What that missed.** A second model timed tasks out in two more ways, which [1501](1501-a-catchs-parameters.md) had just opened to decorated functions.
On 3.11 the evaluator slows every call, so calls are now charged in batches. On later Pythons a line's events went on after the last test, so they are switched off after 4,096 idle ones, until the next watched task.
In a shared process they still go on while any task is watched.

**Cost.** A match that comes later than that in one task is not taken.

**Test.** `test_catch_toll.py`.
