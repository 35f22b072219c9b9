# A statement was judged before it had the lock

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** An import's `DELETE FROM t` passed on an empty table, waited for the lock, and deleted the rows that were being committed. Tasks' rows went in 3 of 40 plain runs.

**Cause.** SQLite calls the trace callback before the statement takes its locks.

**Fix.** The callback takes the write lock on the program's own connection, by `pragma incremental_vacuum(1)`, a write that changes no row. The outer statement already counts as a writer, so the lock stays even with autocommit. Only then is the copy renewed and the statement tried. Inserts may still use a copy that is a moment old, as seeds would otherwise copy the file for each row.

The first version waited only as long as the program's timeout. With 30,000 seeds on a busy machine, another worker's rehearsals took longer, and the import got `StateError` in 3 runs of 3. It now waits for up to 60 s.

**Tests.** `tests/runtime/test_task_state_rows.py`.
