# psycopg2's `set_session` did not reach tasks

Subject: Module state

**Found by** a model that tested the client with ordinary programs. The script turned on autocommit by a method of an import's connection. Tasks' rows were never committed.

**Cause.** A native property travelled only if the program assigned it by name. Even then, a change after the first launch went unseen.

**What failed.** The four settings of a session were made to travel, and each launch looked at them. They cannot be set in a transaction, so one that the import had left open was committed first. A task's late import then committed that task's own transaction, so each setting was given only once. Another model still broke it in three ways.

| program | with that fix | test |
|---|---|---|
| The client rolls back a row that the import added | The worker committed it | `test_a_seed_that_the_client_rolls_back_stays_out` |
| A late import is the first to name a cursor's connection | The task's transaction was committed | `test_a_late_import_leaves_a_cursors_transaction_open` |
| A late import uses a named cursor, and the client turns autocommit on afterwards | The import failed in the worker | `test_a_late_import_has_the_session_that_it_had_in_the_client` |

**Fix.** To undo it would lose tasks' rows in silence again, which is worse, so it was narrowed. The settings travel if the connection has changed since its import. Nothing is ever committed: if a setting differs and the worker's connection is in a transaction, the task raises `StateError`.

**Cost.** That also refuses tasks that would not have used the connection, as in the first program. A launch after a change to a setting gets new workers (not measured).

**Left.** The third program, which worked before, still fails with psycopg2's error. A getter's connection does not get the settings: `test_a_lazy_connection_keeps_its_autocommit`. Both are expected to fail.

**Tests.** `tests/runtime/test_task_state_psycopg2.py`, which needs psycopg2 and PostgreSQL.

**Undone.** It broke more programs: see [2240](2240-carrying-psycopg2s-session-was-undone.md).
