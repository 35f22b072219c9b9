# A late argument did not date its task

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). An unmarked task's `get(child.remote(ref), timeout=1)` timed out after `ref`'s task had been resumed.

**Cause.** A task's arguments were timed only when the pace of one changed.

**Fix.** They are also timed if one is late as the task begins to wait for it.

**Test.** `test_an_unmarked_child_is_not_charged_for_its_arguments_earlier_pause`.
