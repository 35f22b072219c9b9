# Tasks wrote to production after the client had switched to staging

Subject: Module state

**Found by** a model that tested the client from outside. The client called `Session.configure(bind=staging)` on a `scoped_session`, and all three rows went to production. In another program it set an `httpx.Client`'s `base_url` through a parameter, an alias or a dict's item, and tasks kept the old one.

**Cause.** An object that cannot be pickled is the worker's own. It was given only five tables such as `headers`, and the attributes that the text assigns under the global's own name.

**Fix.** As an import ends, `state/insides.rs` notes what each library's object holds, four steps down. A launch compares that with what is there now, so it does not matter which code made the change.
Most changes are the library's own work, such as a socket. `_insides.py` takes these for settings:

- a constructor's parameter that the object keeps, and a property with a setter;
- an item of a table that the program names;
- a name that the program assigns in any object, and a mock or the program's code.

If a library's method has replaced a text that the constructor took, as peewee's `db.init(other)` does, the task gets `StateError`. The worker's connection may be open already, so assigning the address would not move it.
`explain` now says that only the settings of such an object travel.

**A wrong turn.** The first version sent each changed parameter. With peewee's `SqliteDatabase(None)` and a lazy `db.init(path)`, the worker got `database` without `deferred`, skipped its set-up, and failed. Now a parameter stays at home if another public attribute has changed too that is no setting.

Flask, FastAPI, Jinja, redis, openai and peewee were each tried once, outside the tests.

**Cost.** Up to about 600 marks for each of a module's first 256 objects of libraries, at its import. The time was not measured.

**Still open.** What native code keeps inside a connection, such as `create_function` or the rows of a database in memory, stays the worker's own.

**Tests.** `tests/runtime/state_connections.txt`.
