# An import emptied a table behind psycopg2

Subject: Code, files and packages

**Found by** a model's review of [1372](1372-an-imports-sql-emptied-a-table.md), and now shown on PostgreSQL 15.

**Cause.** Its cursor is a native class, which takes no wrapper by `setattr`.

**Fix.** The wrapper goes straight into the class's dict. A subclass would have changed the type of every cursor. Statements that are bytes or are composed are now read too, in psycopg 3 as well. Redis' `flushdb` and `flushall` are refused in the same way.

**Cost.** An import that sends psycopg2 an upsert or a `DO` block now raises, as it does with the other drivers.

**Left.** Other commands and other stores. Redis' `SET count 0` destroys a value and `SET version 3` does not, so each store needs its own trial. That was not built.

**Tests.** `tests/runtime/test_task_state_servers.py`.
