# A module's remote partial was not found

Subject: Module state

**Found by** a model tester. A task could not launch a module's `hopstep.remote(partial(f, 2))`, nor a remote bound or class method. The `StateError` said that the import had made no such object.

**Cause.** A worker uses its own remote function if that wraps the very object that the client's does. A partial or a bound method travels as a copy, so it never did.

**Fix.** Those two are compared by their parts.

**Test.** `test_a_task_launches_a_modules_remote_partial_or_method`.
