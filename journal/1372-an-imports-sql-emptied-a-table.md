# An import's SQL emptied a table in each worker

Subject: Code, files and packages

**Found by** a model's review of [1010](1010-a-repeated-set-up-at-its-effect.md), which checked only set-ups, against a list of harmful statements.

**How it showed.** A module ran `DROP TABLE IF EXISTS` and `CREATE TABLE` at its top level. Each new worker deleted the client's rows, with no error.

**Fix.** Imports that the client has had are checked too, and the list is reversed: a statement passes only if it is known to be harmless. Comments and strings are taken out first, as `values ('do nothing')` had passed for a careful insert.

That alone would refuse `INSERT OR REPLACE INTO meta VALUES ('version', 3)`, which many imports have. So for SQLite a doubtful statement is tried on a copy in memory, where triggers count the rows that come and go. It passes if they balance, or if a constraint refuses it. The first version looked at the file before each statement. A model's test found that it then waited for the program's own lock, and copied 40 MB for each of 250 commits, in 16 s. The copy is now kept through a transaction, and for four times what it took to make: 0.7 s for that program. Six tasks behind a seed of 30,000 rows took 5.4 s.

- A driver is wrapped as its import ends. To import each in every worker, as set-ups did, would have loaded SQLAlchemy for tasks that never use it.
- SQLite's callback runs for each row of an `executemany`. So it is on only during imports and the exit, unless the client has run a set-up.
- The callback cannot raise, and a module may catch the interruption. The import raises as it ends.

**Cost.** An import that deletes and refills a table now raises, even if it would end with the same rows. So does an upsert that an import sends to a server. Only SQLite was run, once under another dialect's name.

**Left.** Another process can change a row between the trial and the statement. A `SELECT` may call a function that writes. An attached database, psycopg2 alone, and stores with no SQL, are not seen.

**Tests.** `tests/runtime/test_task_state_tables.py`.
