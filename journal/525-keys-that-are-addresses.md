# Keys that are addresses missed

Subject: Module state

**Found by** a model, in 0.4.0. `NAMES.get(id(ONE))` gave `None` in a task, as the key was the client's address.

**Fix.** In a module's dict or set that the program's text looks up by `id(...)`, a key that is the address of an object in reach becomes that of the worker's object.

Translating every such number would break programs that use `id()` as a serial number, and pass that to a task.

**What is left.** An address inside another key, a table that is looked up both ways, and an object that comes as an argument, which is a copy.

**Tests.** "keys that are addresses" and the next, in `tests/runtime/test_task_state_modules.py`.
