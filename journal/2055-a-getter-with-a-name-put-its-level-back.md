# A getter that takes a name put its level over the client's

**Found by** a model that tested the client with ordinary programs. A lazy `log(name="app")` kept its logger in a global. After the client's `setLevel(DEBUG)`, tasks had `INFO`.

**Cause.** A set-up that stores what comes from an argument was taken for a memo, which spared no logger. The first guess was only that a getter's global was not looked at. To mend that alone changed nothing.

**Fix.** The logger that such a global holds in the client keeps its level. Any other is set as before.

**Left.** A guard that is a set of names holds no logger: `test_a_getter_with_a_set_of_names_keeps_the_clients_level`.

**Test.** `test_a_getter_that_takes_a_name_keeps_the_clients_level`.
