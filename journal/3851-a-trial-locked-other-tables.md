# The trial of a statement locked other tables, and saw other sessions' changes

Subject: Code, files and packages

**Found by** a model tester. An import read a setting of PostgreSQL's. A task then never started while the client's transaction had truncated any table behind any view, and `TRUNCATE` waited for an idle worker. The same import was refused whenever another session made or emptied a table.

**Cause.** [The trial](3367-the-server-judges-an-imports-statement.md) digested `pg_get_viewdef` of every view, which locks their tables until the transaction ends. And it compared the whole catalogue, which others change too.

**Fix.** It reads the catalogue's own rows, which takes no lock on a user's table. A difference counts only if this session has locked that relation, or for a function if it has written to `pg_proc`.

| way to tell its own changes | verdict |
|---|---|
| `REPEATABLE READ` | It cannot be set within the program's transaction |
| Rows whose `xmin` is in progress | A dropped table has no row, and `txid_status` needs an epoch that a row lacks |
| The session's counts of catalogue writes alone | A harmless replacement or a temporary table counts too |
| **The rows that differ, among the relations that it has locked** | Built |

A view that the statement names is still compared by its text, as its stored form lists all its tables' columns. Those locks are dropped before the statement runs, so two workers cannot deadlock on them.

Two more refusals went with this. A function that reads `FOR SHARE` runs again without read-only mode, and `pg_export_snapshot()`, which no savepoint can hold, runs with no trial.

**Left.** An import that replaces a function is refused if another session changes any function in that same moment.

**Tests.** The last two of `tests/runtime/test_task_state_trials.py`.
