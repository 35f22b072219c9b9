# After an attach, `follow` says that a queued reader has read the result

Subject: The marker, steps and `follow`

**Found** by a tester who read the code (model-made), on 0.4.0.

**How it showed.** A result had gone to a task as an argument before the attach, and that task was still queued. `follow` raised "has already been read".

**Cause.** Making a value an argument set the same flag as a read.

**Fix.** The object counts those times. To follow it, its owner accounts for each: it asks the executors of the tasks that it sent the value with, and a borrower looks at its own attempts.
One that has not started is given the arbiter, and so claims its read. Any that has started, or cannot be found, counts as a read. So a reader that was bounced to another node before the attach still does.

**Options.** A list of the tasks on each object would be exact, but allocates on undebugged work's path. A count does not.

**A wrong guess.** The tester's script still failed after the fix, and its expected failure too. There the reader is next in its node's queue. The attach gives the job slots of its own,
so the reader starts at once and does read: the error is true. The script's check that nothing has read comes a moment too early. The test keeps the reader queued with more blockers.

**Test.** `test_follow_lands_in_a_reader_that_was_queued_before_the_attach`, for a value that goes with the task and one that is fetched, each also with an earlier read. The unread cases fail on 0.4.0.

**Found by the next tester.** The count was cleared before the executors had answered, so a second `follow` beside a stalled node armed at once. A recall now also waits for those that owe an earlier one
(`test_a_repeated_follow_waits_to_hear_whether_the_result_was_read`). The same tester confirmed that the old script shows no bug.
