# The tracer called the task's `__import__`

**Found by** a model, testing 0.5.0 from outside. Under `mock.patch("builtins.__import__")` an expression called the task's mock. In a frame with no builtins it failed with `KeyError: '__import__'`.

**Cause.** `PyImport_Import` takes `__import__` from the running frame, which at a stop is the task's.

**Fix.** All of the tracer's imports call the interpreter's own import directly.

**Test.** `test_an_expression_does_not_call_the_tasks_own_import`.
