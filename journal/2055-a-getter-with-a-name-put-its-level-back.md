# A getter that takes a name put its level over the client's (open)

Subject: Module state

**Found by** a model that tested the client with ordinary programs. A lazy `log(name="app")` kept its logger in a global. After the client's `setLevel(DEBUG)`, tasks had `INFO`.

**Cause.** A set-up that stores what comes from an argument was taken for a memo, which spared no logger. The first guess was only that a getter's global was not looked at. To mend that alone changed nothing.

**What failed.** The logger that such a global holds in the client was made to keep its level. That skips each `setLevel` of the getter. Another model wrote one with `if _log is None or verbose:`, and a task's `log(verbose=True)` no longer got `DEBUG`. The fix was undone. It had never covered a guard that is a set of names.

**Tests.** `test_a_getter_that_takes_a_name_keeps_the_clients_level` and `test_a_getter_with_a_set_of_names_keeps_the_clients_level` are expected to fail. `test_a_getter_sets_the_level_that_a_task_asks_for` is the program that the fix broke.
