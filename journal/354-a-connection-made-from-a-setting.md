# A connection was made from the default, not from the program's setting

Subject: Module state

**Found by** a model, as a neighbour of a find in 0.4.0: `settings.URL = "live"` and then `import db`, which connects. With contents travelling, `db`'s other values were right, but its connection is the worker's own,
and the worker's import had read the default.

**Fix.** As a module's import begins, the client notes the plain values that it has changed in the modules that the new one names. They travel only if that import made something in reach that cannot,
and the worker sets them before the same import.

| option | verdict |
|---|---|
| Fill each module as its own import ends | Wrong the other way: after `import db; settings.URL = "live"` the client's connection has the default. A registry's contents would also name modules that are half imported |
| Rewind a module that has been filled, for the time of the import | Another thread's task could read `DRY_RUN = False` meanwhile |
| **Set what the client had then, where nothing has been filled** | Chosen |

**Also mended.** A library's object that cannot be pickled now gets the plain entries of its `config`, `settings`, `options`, `headers` or `kw`, which is where Flask, httpx and `sessionmaker` keep what a program sets.
All its attributes would have brought the client's "connected" flags and pids along. A descriptor that an import opened is the worker's own, if both name one file.

**What is left.** Any other change inside such an object, and a connection made from a variable that the client only inherited.

**Tests.** "connection made from", "settings of a library's object that cannot be pickled" and "descriptor from the import", in `tests/runtime/test_task_state_kinds.py`.
