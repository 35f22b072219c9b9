# A call ran with an earlier call's globals

Subject: Actors and resources

**Found** by a model tester. `for rate in 1, 2, 3: runner.run.remote(lambda km: km * rate, 10)` gave 10 three times, and another client's function got the first client's `RATE`. A task's call wiped what the actor kept in a script's class.

**Cause.** An actor's life is one task, so the first pickle of each global and class stood for ever, except that a task's arguments always replaced a class.

**Fix.** Once the actor lives, each pickle's functions have their own globals, as cloudpickle gives them. A container that comes empty is still shared with the actor, since that is how state in a global looks. A class is one object and cannot be had twice. So an attribute is replaced only if it has come different from last time and the actor has left it alone, by a digest of built-in data and of the script's functions with their globals.

**Not chosen.** One namespace with the same three-way test would give overlapping calls, and kept functions, each other's values.

**Left.** A passed function's `global` assignment no longer lasts to the next call. A class attribute that is not built-in data is never renewed.

**Tests.** `tests/runtime/test_actor_arguments.py`.
