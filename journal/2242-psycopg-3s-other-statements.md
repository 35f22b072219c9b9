# psycopg 3's copy, stream and async statements ran again

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. An import's `cursor.copy("COPY t FROM STDIN")` doubled the rows in each worker. Its `cursor.stream("DELETE ...")` or `AsyncConnection.execute("TRUNCATE t")` removed the client's.

**Cause.** Only `execute` and `executemany` of the plain cursor were checked.

**Fix.** `copy` and `stream` are checked too, and so are all four on `AsyncCursor`. A coroutine function's wrapper is one too, so a `CREATE TABLE` that fails does not make the table the worker's own.

**Cost.** An import or a repeated set-up that changes rows in these ways now raises `StateError`. Reads, `COPY ... TO STDOUT` and loads into temporary tables pass. The tests now need psycopg 3.

**Tests.** `tests/runtime/test_task_state_psycopg.py`. Its eight refusals fail without the fix.

**Found later** by another model. An async import with an upsert that changes nothing, a `DO` block, `LOAD` or `UNLISTEN` used to run, and now gets `StateError`, as a plain one does. A statement on a background event loop is [not checked](2303-an-imports-other-threads.md).
