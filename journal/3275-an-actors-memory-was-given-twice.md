# An actor's memory was given twice

Subject: Memory

**Found** by a model tester. A second actor started in a busy one's reservation, and was killed within its own.

**Cause.** An instance counts as waiting all its life, and a stalled node lends what waiting tasks have reserved.

**Fix.** An instance's reservation is lent only to the tasks that it has launched. Other work that needs it now waits for the actor's end.

**Test.** `test_a_busy_actors_memory_is_not_given_to_another`.
