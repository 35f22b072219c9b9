# A connection that opens on first use led elsewhere

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. The client called `connect(LIVE)`, and tasks called `connect()`, which opened the default database. And a database in memory that a getter opens had none of the client's rows.

**Cause.** Any function in reach that stores the name was taken to open the same thing in a worker.

**Fix.** One is not, if only the client's code gives it other arguments than its defaults. The task then raises, and the error names the global.
For a SQLite database in memory, the worker calls the getter once its module is filled, and copies the client's pages in.

| option | verdict |
|---|---|
| Call the opener with the client's arguments | They are gone by the launch, and noting them means wrapping the program's functions |
| Open a plain connection for the pages | It would lack the functions, converters and pragmas that the getter sets |
| Call any function that stores the name | That may be a task itself. Only one that returns it, and needs no argument, is called |

**Cost.** A program whose client passes arguments that make no difference now raises. It can pass them in its tasks too.

**It caused a bug,** which a model found in testing it. A `price(kg)` that connects on first use was refused once the client had called it. Only a parameter that has a default, and goes into what is stored, counts now: "task that connects on first use".

A dict's `get` was also taken for a call of an opener of that name, so only calls by a bare name or through a module count.

**What is left.** An opener that is a method. A script's task that calls the opener itself, which may give the same arguments. A database in memory that SQLAlchemy holds, or that no such getter opens.

**Tests.** "database in memory that" and "connection that is opened with", in `tests/runtime/test_task_state_modules.py`; the error in `test_task_state_kinds.py`.

**It also caused one that is open.** The getter runs on the thread that loads the module, so a task whose first use is on another gets SQLite's error. That is kept, as the old bug was an empty table in silence.
