# A handler is withheld only on evidence

Subject: Code, files and packages

**Problem.** [3362](3362-a-worker-withholds-exit-handlers.md) withheld an exit handler wherever it saw no change. A model tester lost rows with no error in six programs that 0.7.0 ran rightly. The rows were in a Redis pipeline, a `TemporaryDirectory`, a function's attribute, a part that an import had opened, a temporary table or a pool's transaction, and a module that only a task imported. Two more programs were refused for a library's cache, a flag, or a value that the client had sent.

**Cause.** There were two answers, "changed" and "unchanged", where three are needed. Whatever the walk did not understand counted as unchanged: any object with `connect` or `request` was empty. And whatever it did see change counted as data.

| option | verdict |
|---|---|
| Mend the six blind spots | The tester had six more without scripts, and each is a silent loss |
| Go back to running every handler | It brings back the old rows that 3362 stopped |
| Raise wherever the handler reaches something opaque | 3362's trial did, and refused 8 of 18 edge programs |
| Run it in a fork of the state after the import, and again now, and compare what it sends | Reasoned. `insert ... select * from stage` sends the same bytes with and without rows, and a fork cannot be given the answers of a server |
| Withhold only if all in reach is plain data, and otherwise run | Reasoned. Nearly every handler that saves has a connection or calls a library, so the commonest old loss would be back |
| **Three answers: data raises, a doubt runs, and only evidence withholds** | Built |

**The rule.** A mistake must lead to a run under the older guards, which is what 0.7.0 did, and not to silence.

| what the handler reaches | outcome |
|---|---|
| The program's data that its code can read, or a library's table or counter, has changed | The task raises |
| A library's object has changed in any way, or hides its contents, as native code and sockets do | It runs |
| A flag has changed, a connection has rows of its own, a file or folder is this worker's, or an import that the client lacks has changed its data | It runs |
| A library's globals have changed, or it calls `ctypes` | It runs behind the fence, and its SQL may only add. Refusals go to the node's log |
| Nothing has changed, but a library's code was too large to follow | It is withheld, and the node's log names it |
| Nothing has changed | It is withheld |

- `reach.py` has the program's data, and is read as each task ends. An object counts by the attributes that the handler names, unless it is passed on whole.
- `hidden.py` has the rest, and is read only round imports and at the exit. It walks a library's object as the collector does, and not by its pickle, which may leave a buffer out. It follows up to 500 objects from a library's function.
- A short list of exact classes counts as empty, such as `Engine` and `Redis`, in place of the guess by method names. A class that the list lacks only makes the handler run. The connections in a pool are asked.

**A wrong guess.** An open transaction first counted as rows. But psycopg opens one for any `SELECT`, so a handler put its old value back over the client's. PostgreSQL is now asked whether the transaction has an id, and whether the session has temporary tables.

**Measured.** The tester's eight scripts pass. So do 15 programs that were written afterwards: seven whose handler would put an old value back through an engine, an ORM, a driver or Redis that tasks also use, and eight with a signal, a generator, a compressor, a template, pandas and the like. The 35 programs of 3362's trial end as before.

**A second tester's seven finds,** in its first 15 minutes, all mended.

| rows were lost | an old value came back |
|---|---|
| The handler used a relative import, a session's cookies, a worker's own SQLite file, a metaclass, `cachetools` or a module's `__getattr__`. The walk follows each now. These were gaps of 3362 too | A needless doubt ran the handler: `os.environ`, `getattr` with a constant, a plain `object()`, and SQLAlchemy's `Table`. Variables are now compared, the constant is a name, and the rest are on the list. `getattr` and `object()` were this change's own faults |

So a doubt is not free, and the walk is evidence but no proof. Both kinds of fault are likely to remain.

**Cost.** Two walks of at most 5,500 objects for each handler round each outermost import, one at the exit, and up to three statements for each connection to PostgreSQL. A task pays only for the program's own data, as before.

**Left.** A handler that runs for a doubt can repeat its work, or put an old copy back through a client that is not listed and that tasks have used. A library's object with no length, such as a workbook, now makes the handler run where the task used to raise. Rows in a native library's own globals, or further than the walk goes, are lost with only the line in the node's log.

**Tests.** `tests/runtime/test_task_state_handlers.py`, and the end of `test_task_state_servers.py`.
