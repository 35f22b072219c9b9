# An unrelated variable refused a connection

Subject: Module state

**Found by** a model, testing [the check of a connection's variables](364-changes-inside-a-connection.md). With `ALL = {"path": ..., "level": getenv("LEVEL")}` and `connect(ALL["path"])`, a log level that only the client had refused the database.

**Cause.** All the variables that one statement reads counted together.

**Fix.** Each entry of a dict or a `SimpleNamespace` that is spelt out is a statement of its own. So is an attribute that a plain class's constructor reads straight from the environment. Code that uses the dict whole, or by a computed key, still counts for all.

**What is left.** The keywords of any other call. `Client(host=getenv("HOST"))["db"]` and a property of a settings class use a keyword under another name, so splitting them would let a wrong connection through.

**Test.** `test_only_the_variable_that_a_connection_is_made_from_refuses_it`.
