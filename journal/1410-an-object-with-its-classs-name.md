# A setting was dropped from an object with its class's name

Subject: Module state

**Found by** a model that tested the client from outside. A module had `S = S()`, whose constructor read one of the `env_vars`. The client set `S.dry = True`, and tasks saw `False`.

**Cause.** No name leads to that class, so it travels as a copy. The worker's object was of another class, so the setting went into a new object. Beside `env_vars`, an unchanged global keeps the worker's object, and the new one was dropped.

**Fix.** Beside `env_vars`, the worker's object is filled if its class has the same name.

**Test.** "object with its class's name, beside env_vars" in `tests/runtime/state_differences.txt`.
