# A poll after a resume was charged for the pause

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). A loop of `wait(timeout=0)` that began after the resume used up its task's `timeout`.

**Cause.** A task was asked for its loops' turns only if it polled a result that was paused just then.

**Fix.** A result that is over 0.1 s behind the task counts too. That alone changed nothing: the loop's sleep reported a turn with no refs, which ended the watch before any poll was counted. Such a turn now goes by the last result that was found held.

**Test.** `test_a_polling_tasks_timeout_is_not_charged_for_an_earlier_pause`.
