# What more seeds found in the new state

Subject: The simulation and fuzzing

**Found by** `tests/promises/test_state_programs.py`. Its first 8 seeds passed at once, and 5 of the next 32 did not.

- **A `dict` subclass that the client made after the import** went as a plain pickle, which puts each item through `__setitem__` again: 1 became 100. Such containers are now written as those of the import are,
  unless their class says how it is pickled.
- **An array that a later module's import adds to** got that twice, when the task imported that module after the array was filled. The guard around such an import now covers arrays, and looks through tuples and closures.
  Any other library's object cannot be put back, which is a known issue.

Reading the code again gave two more. Threads that take turns to launch, each with its own `threading.local`, would have raised the [generation](347-a-reset-to-an-equal-value.md) at every launch.
And a reverse relation that an ORM adds to a class on first use became a value that raises; it is now left to the worker's ORM.

**Tests.** "new container that converts its items", "array that a later import adds to" and "relation that a later module adds", in `tests/runtime/test_task_state_kinds.py`.
