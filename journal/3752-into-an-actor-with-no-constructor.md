# `into` an actor whose constructor does not run

Subject: The marker, steps and `follow`

**Found by** a model tester.

**How it showed.** For an async class with no `__init__`, the step landed in a lambda of `selectors`. With `get_if_exists` and a taken name, it raised `MachineLost`.

**Cause.** With no function to aim at, a step takes the first line of the user's. A named tuple's constructor is compiled from a string, and so counted as the user's. The second error was the one for any dead actor.

**Fix.** That constructor is library code, which also keeps `pause` and `step` out of an event loop's own. Both steps raise `TaskFinished`, and say why.

**Tests.** `test_into_an_actor_with_no_constructor_says_so` and `test_into_an_actor_that_exists_already_says_so`.
