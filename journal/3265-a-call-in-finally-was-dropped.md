# A call in `finally` was dropped

Subject: Actors and resources

**Found** by a model tester. A cancelled task's `finally` could not give a seat back, as `.remote()` raised there.

**Cause.** An interrupted attempt may launch nothing. That suits children, which would be cancelled with it, but a cancel does not reach calls of actors.

**Fix.** Such a call is sent while its thread handles an exception. Any other thread still gets the error, which is what stops its loop.

**Test.** `test_a_cancelled_task_can_call_an_actor_as_it_cleans_up`.
