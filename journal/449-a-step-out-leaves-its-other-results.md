# A step out goes with the result that is saved, and leaves the others

Subject: The marker, steps and `follow`

**Found** by a tester who read the code (model-made), on 0.4.0.

**How it showed.** A task had two results. A saved job returned one, and a task read the other. `finish` passed that reader and raised `TaskFinished`.

**Cause.** Saving a result claims it, so that the job's owner can take the step over. That claim disarmed all of the step's results, as a read does.

**Fix.** A claim for the store moves only its own result (`hand_on`). The session adds up what each arbiter says that it follows, where it kept only the last word.
So a step can be armed at two arbiters. If both give it to a reader, the session lands it on the first pause and lets the other go.

**Test.** `test_finish_lands_in_the_reader_of_one_result_when_another_is_saved`, which fails on 0.4.0. All three forms of the tester's script pass.
