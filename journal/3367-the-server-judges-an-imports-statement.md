# The server judges an import's statement

Subject: Code, files and packages

**Problem.** Each worker's import brought back a row that the client had deleted, undid its `CREATE OR REPLACE`, and called a server's function again. [An earlier pass](2564-the-rows-after-a-second-pass.md) knew no design, as a read and a write are the same `send`.

| option | verdict |
|---|---|
| Refuse every seed and `CREATE OR REPLACE` | A model's trial did. It refuses the usual case, in which nothing has changed since the client's import |
| Do not send them | Right if the worker has the client's server. One on each node would silently lack its seed |
| Try the statement first, and then run it | A `SELECT` can take a session's lock, which a rollback keeps |
| **Run it once within a savepoint, and ask the server what changed** | Built, for psycopg 2 and 3 |

A seed is judged by the transaction's count of inserted rows, and a replacement by a digest of the views, functions and triggers. A `SELECT` with a call runs read-only, which the savepoint's end lifts. Anything that changed is rolled back, and the import raises. A seed with a computed value, such as a pid, may be meant for each process, and passes as before.

If the server refuses our own statements, as one that only speaks PostgreSQL's protocol may, the program's runs unchecked.

**Three refusals that this caused.** A model tester found them.

- `CREATE OR REPLACE TEMP VIEW` changed the digest. It now leaves out what is temporary.
- Read-only mode refuses `CREATE TABLE IF NOT EXISTS` in a function, even if the table is there. A call that is refused for `CREATE`, `ALTER TABLE` or `INSERT` now runs again without that mode. It is judged by the counts of written rows, and by digests of the definitions and tables.
- `current_setting('transaction_read_only')` gave the trial's own `on`. A statement that reads settings is judged in the second way from the start.

To drop read-only mode altogether would be simpler, but it alone stops a function's `setval`, which no rollback undoes.

**Cost.** Up to five more round trips for each such statement of an import, which was not timed, and nine more for a call that runs again. An import that seeds a row and then rolls it back is refused, and one test had to opt in.

**Left.** A call that is judged in the second way can move a sequence. A function that reads `transaction_read_only` in its body still finds `on`. An import that replaces one function twice is refused, and so is a call whose `UPDATE` or `DELETE` matches no row. Not judged at all are set-ups, asynchronous cursors, MySQL, and a `DROP` followed by a `CREATE`. To refuse the connections of unchecked drivers, such as asyncpg, was not built: it would refuse every module that only opens a pool.

**Tests.** `tests/runtime/test_task_state_trials.py`, and two that were expected to fail.
