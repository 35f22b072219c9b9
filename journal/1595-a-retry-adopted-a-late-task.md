# A retry adopted a late task

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). A task missed its deadline, ran on and stopped. Its caller's retry adopted it. Its launches still failed as late, so the job returned a fallback.

**Cause.** Its key was the same as the new launch's.

**Fix.** Being late is part of an attempt's key. The retry's call is then another task, which waits out the pause and runs. Giving the attempt the new deadline was not built, as it may have seen late errors already.

**Test.** `test_a_retry_does_not_get_the_answer_of_a_late_task`.
