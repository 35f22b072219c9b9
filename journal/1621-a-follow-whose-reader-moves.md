# A follow whose reader moves

Subject: Adoption and second copies

**Found by** a model's [check of pauses](1306-a-check-of-pauses-beside-deadlines.md). A `follow` never ended if a node declined its reader for a package's version.

**Cause.** The reader claims its arguments before it loads, so the step had been given to that attempt. Only a step in the task's marker went along to the next node. An `into` of an earlier child and a `pause` are given in the same way.

**Fix.** An attempt that is declined or bounced hands each such step back to its owner, which puts it in the marker before the task is sent again. At first it came back as an ordinary order to stop the task. That went round while the task was sent on, and a short reader had finished by then in 4 of 8 runs. To fail the step would have been simpler, but nothing is lost, and the task has not finished.

**Test.** `test_a_follow_lands_in_a_reader_that_moves_for_a_version`. `into` and `pause` have none of their own.
