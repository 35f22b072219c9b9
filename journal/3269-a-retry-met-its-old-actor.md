# A retry met its abandoned attempt's actor

Subject: Actors and resources

**Found** by a model tester. A task that had made a named counter was abandoned with its parent. The retry got the old counter, and a saved job stored 20 for 10.

**Cause.** A task's actors ended only at some verdicts, and an abandoned attempt has none.

**Fix.** They end whenever the attempt is cut short, except by a plain cancel or a deadline, which no retry follows.

**Left.** A retry that starts before the old attempt's node has heard of the loss can still meet the name.

**Test.** `test_an_abandoned_tasks_actor_ends_with_it`.
