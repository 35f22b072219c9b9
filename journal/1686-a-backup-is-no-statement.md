# A backup is no statement

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** An import's `template.backup(db)` emptied the client's database.

**Cause.** Only statements were traced.

**Fix.** `backup` onto a shared database is judged as a statement that is not known to be harmless. If both have the same pages, an import's call does nothing.

**Tests.** `tests/runtime/test_task_state_rows.py`.
