# Globals that reach missed

Subject: Module state

**Found by** models, testing 0.4.0 from outside. Only globals that the tasks' code mentions travel, and a miss was silent: a task charged though `DRY_RUN` was true.

| missed | now |
|---|---|
| A name in a module that only the task imports | The words of that module's text are in reach |
| Code behind a dunder, such as a pydantic validator, a module's `__getattr__`, or behind a `default_factory` or a dict's key | They are walked |
| `@LIMIT` in a pandas query | A word after `@` in any string is mentioned |
| Subclasses from modules that the task never imports | They travel if any code in reach mentions `__subclasses__` |
| `ABC.register`, a context variable's value, the object behind a cached function with no parameters | They travel |
| A computed name: `attrgetter`, or `getattr` in a helper | It raises |

Sending all globals would have mended these too. But passwords would travel, and a module's growing list of results would cost a process for each launch.

**How a miss raises.** The client names its changed globals that are out of reach, and the worker gives the module a class with a property for each. The plan was to delete them.
But a module's own threads, exit handlers and logging filters are not in reach either, and would have died of `NameError` in programs that were right.
The watch on these globals holds no object, and looks one step into each.

**Caches with parameters** do not travel. Every memoised call in the client would be a new state.

**Tests.** In `tests/runtime/test_task_state_kinds.py`: "module that only the task imports", "pydantic", "subclasses", "registrations", "context variable", "settings behind", and the two on computed names.
