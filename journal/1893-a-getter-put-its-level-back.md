# A cached getter put its level over the client's

Subject: Module state

**Found by** [a model's outside check](910-an-outside-check-of-module-state.md). After `log().setLevel(DEBUG)`, tasks had the getter's `INFO`. 0.5.0 was right.

**Cause.** The level travelled, and then the worker ran the getter.

**Fix.** In a set-up that the client has run, `setLevel` does nothing to a logger that has the client's level. A level that comes from an argument is still set, as a task may give another.

**It caused a bug,** which a model found in trying it. Once the client had called `log("a")`, a task's `log("b")` lost its level too. A getter with parameters now spares only the loggers that the client's cache holds.

**Tests.** `test_a_getter_sets_only_the_levels_that_it_has_not_set_in_the_client`, and "cached logger", in `tests/runtime/test_task_state_modules.py`.
