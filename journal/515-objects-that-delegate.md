# An object that delegates could not be loaded

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. A `Config` whose `__getattr__` reads `self._data`, made after the import, failed every task of its module with a `RecursionError`. So did a FastAPI application, once the client had set its `state`.

**Cause.** pickle asks the empty object for `__setstate__`, and `__getattr__` then looks for `_data` without end.

**Fix.** In module state, such an object's pickle names the function that sets its attributes, so nothing is asked of it.

**Tests.** "settings that delegate" and the next, in `tests/runtime/test_task_state_objects.py`.
