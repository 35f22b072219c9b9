# Function breakpoints were passed on Python 3.15

Subject: The tracer and breakpoints

**Found by** a model, testing 0.5.0 from outside. The wheel uses the stable ABI, so pip installs it on any later Python.

**Cause.** From 3.15 `RESUME` has a cache entry, on the `def` line. The tracer took it for the first statement, and no event ever comes there. It now passes that entry.

The kind of fault is wider: the tracer reads bytecode, which every release changes, and a mistake is silent.

| option | verdict |
|---|---|
| An upper bound in `requires-python` | Not built. It would refuse plain tasks too, and pip would answer by installing an older hopstep, which has no bound. |
| Try a breakpoint as each session opens | Not built. It shows that one kind of place works, and there are many. |
| **Refuse to debug on a Python that is later than the last tested** | Chosen. It is one constant, `NEWEST_TESTED`. |

The session checks its own Python, and a worker its own, as an attach can come from another. Such a worker runs the task, and says that it cannot stop it. `jobs` and the other tools still work.

**Tests.** `tests/tracer/test_tracer_versions.py` pretends to be 3.99. CI runs the tests of breakpoints and stepping on 3.15.
