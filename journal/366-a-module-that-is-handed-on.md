# A module that is handed on

Subject: Module state

**Found by** models, testing the new state. `vars(module)[name]` in a helper gave the default in silence, and Flask's `config.from_object(settings)` raised.

**Cause.** All of a module's globals came into reach only if one function both named it and used `vars` or `getattr`.

**Fix.** They do wherever code in reach uses the module as a value, and not just for an attribute. A `__dict__` that raises would have refused `exec` and `inspect`.

**Cost.** More of such a module travels.

**What is left.** A computed name in a dict that is found in another way, such as a function's `__globals__`.

**Test.** "module that is handed on", in `tests/runtime/test_task_state_modules.py`.
