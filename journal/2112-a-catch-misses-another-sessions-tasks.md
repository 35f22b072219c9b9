# A catch misses another session's tasks in silence

Subject: Attach, catch and a session's life

**Found by** a model, testing from outside. One session marked a task that matched another's catch. The second got no stop and no `breakpoints_dropped`.

**Cause.** `catches_for` gives a task no catch of a session other than the one that has it. The event comes only for a match that is tested first, and then found to be in another session's job.

**Not mended.** No fix was built. The node could report each task of the right name, but only the worker can judge the condition. Engineers who catch different calls of one function, as the fault run's do, would then be told of misses that are none. A true fix has a marked task's tracer test other sessions' catches, which changes the offer's format.

**Test.** `test_a_catch_says_that_its_match_is_another_sessions`, an expected failure.
