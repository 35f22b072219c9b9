# `from rates import NO_RATE` gave a task a copy

Subject: Module state

**Found by** a model, testing 0.4.0 from outside. In a script's function, `lookup(lane) is NO_RATE` was false, and what it put in an imported dict the module never saw.

**Cause.** A script's function is pickled with its globals, by value.

**Fix.** A global that is also a global of one of the client's modules goes by that name, and the state has its contents. The function is pickled again if the module's name is bound to another.
Only a launch's own function does this. A function in a `put` may be loaded under a later state, where the name means something else.

**Test.** "imported by name", in `tests/runtime/test_task_state_kinds.py`.
