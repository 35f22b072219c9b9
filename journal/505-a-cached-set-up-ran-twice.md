# A cached set-up ran twice

Subject: Module state

**Found by** a model, testing from outside. A `@cache def load_rules()` that appends to a list ran again in the worker, on top of the client's list, so a surcharge applied twice. One that made a table in memory failed on the table that had travelled, which was new in this release. And a cached predicate's `True` was computed again, from the node's variables.

**Cause.** [Every `None` and `True` stayed at home](368-what-the-fixes-to-module-state-broke.md), so that a set-up of a library would run in each worker.

**Fix.** The function's text, and that of the program's functions that it calls, now decides.

| it has | its entry |
|---|---|
| stored something that cannot travel, such as a connection, or [plainly set a library up](519-set-ups-that-a-worker-skipped.md) | stays at home |
| else: written to a database in memory, whose pages travel | travels |
| else: called or changed a library, or done nothing that can be seen | stays at home |
| else | travels |

| option | verdict |
|---|---|
| Run each set-up in the worker before its module is filled | It would read the defaults, and run for tasks that never call it |
| Run it under the guard that undoes a late import | A second `create table` still fails, and a connection that it opened would be undone |

**It caused a bug,** which a model found in testing it. A library's own list counted as the program's, and a set-up with both kinds of effect lost the library's, which had worked. Both run again now, as does one that calls a method of a class. Writes to a database that a getter opens were not seen, and were made twice.

**What is left.** One that both appends to the program's list and sets a library up appends twice. One that sets a library up, and assigns defaults, assigns them again.

**Tests.** "cached set-up that" and "cached predicate", in `tests/runtime/test_task_state_modules.py`.
