# A cached function that went by its name brought no state

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. After `from config import get_settings`, a script's task had none of the client's changes to `config`.

**Cause.** Reach starts from the functions, classes and modules that the pickler meets. `lru_cache`'s wrapper is none of those, and pickles itself as a name.

**Fix.** So does it from any callable that has a `__qualname__` of its own, which is what `functools.wraps` leaves.

**Test.** "cached function that is imported by its name", in `tests/runtime/test_task_state_reach.py`.
