# A cursor misses its connection's autocommit

Subject: Module state

**Found by** a model that tested the client with ordinary programs. A module has a connection and a cursor, the script turns autocommit on, and the task names only the cursor. Its rows are never committed, in SQLite and in psycopg 2 and 3.

**Cause.** Only the attributes of the object that the task reaches travel, and not those of its connection.

**What failed.** Two fixes were built, and each was compared with plain calls in about 40 programs.

- The cursor carried its connection's whole session. Tasks that only read then failed if the import had left a transaction open, and a late import's cursor undid what a task had set.
- It carried only an assigned autocommit that is on, once, and only to an idle connection. That mended the first program. But a late import that turns it on and off again now lost a row in silence where it had raised, and a row that a second import rolls back was committed.

These are the faults of [2240](2240-carrying-psycopg2s-session-was-undone.md), so neither was kept.

**Left.** `test_a_cursor_has_its_connections_autocommit` is expected to fail. Set autocommit where the module connects.
