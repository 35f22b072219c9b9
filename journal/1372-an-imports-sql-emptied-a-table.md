# An import's SQL emptied a table in each worker

**Found by** a model's review of [1010](1010-a-repeated-set-up-at-its-effect.md), which checked only set-ups, against a list of harmful statements.

**How it showed.** A module ran `DROP TABLE IF EXISTS` and `CREATE TABLE` at its top level. Each new worker deleted the client's rows, with no error.

**Fix.** Imports that the client has had are checked too, and the list is reversed: a statement passes only if it is known to be harmless. Comments and strings are taken out first, as `values ('do nothing')` had passed for a careful insert.

That alone would refuse `INSERT OR REPLACE INTO meta VALUES ('version', 3)`, which many imports have. So for SQLite a doubtful statement is tried on a copy in memory, where triggers count the rows that come and go. It passes if they balance, or if a constraint refuses it. An import keeps its copy until the file changes, so a seed of many rows copies once.

- A driver is wrapped as its import ends. To import each in every worker, as set-ups did, would have loaded SQLAlchemy for tasks that never use it.
- SQLite's callback runs for each row of an `executemany`. So it is on only during imports and the exit, unless the client has run a set-up.
- The callback cannot raise, and a module may catch the interruption. The import raises as it ends.

**Cost.** An import that deletes and refills a table now raises, even if it would end with the same rows. So does an upsert that an import sends to a server. Only SQLite was run, once under another dialect's name.

**Left.** Another process can change a row between the trial and the statement. A `SELECT` may call a function that writes. psycopg2 alone, and stores with no SQL, are not seen.

**Tests.** `tests/runtime/test_task_state_tables.py`.
