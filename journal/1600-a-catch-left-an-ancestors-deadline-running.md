# A catch left an ancestor's deadline running

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). A caught task's parent had ended, and a further ancestor got `DeadlineExceededError` in the pause.

**Cause.** Unmarked work records its ancestors that have a `timeout`, but did not record those with a `deadline`.

**Fix.** It records both. Each launch below a `deadline` now carries that ancestor, as below a `timeout`. The cost was not measured.

**Test.** `test_a_caught_task_whose_parent_has_ended_stops_a_deadline_above`.
