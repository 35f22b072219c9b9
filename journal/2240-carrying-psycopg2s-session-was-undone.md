# Carrying psycopg2's session was undone

Subject: Module state

**Found by** two models that tested the narrowed fix of [2056](2056-psycopg2s-session-stayed-at-home.md). Each of these programs was right before it.

| program | with that fix | test |
|---|---|---|
| A task's late import turns autocommit on and then off | The task's later rows were lost | `test_a_late_import_leaves_the_clients_autocommit` |
| The script turns autocommit off for one transaction, and launches inside it | Tasks' rows were lost | `test_a_launch_in_the_clients_transaction_loses_no_row` |
| The script turns it on and closes the connection | A task's rollback left its row | `test_a_closed_connections_autocommit_commits_no_row` |
| A second module's import rolls a row back | The row was committed | `test_a_row_that_a_second_import_rolls_back_stays_out` |
| A set-up uses `SET LOCAL` | A wrong answer | `test_a_set_up_has_the_session_that_it_had_in_the_client` |
| An import uses a named cursor, or a set-up makes a table and then turns read-only | psycopg2's error | `test_a_late_import_has_the_session_that_it_had_in_the_client`, `test_a_set_up_makes_its_table_before_it_turns_read_only` |
| The import leaves a `SELECT`'s transaction open | `StateError`, even for a task that only reads | `test_a_task_reads_though_the_imports_transaction_is_open` |

**Cause.** A worker got the session as it was at the launch. Its imports and set-ups had run under earlier ones in the client, and the client's commits do not travel.

**What failed.** Two more changes were built, and compared with plain calls.

- Each import got the connection's first session back. A module that the client imported after `set_session` then failed.
- An open transaction that had written nothing was committed. That kept a `SET` which the client had rolled back.

**Not built.** A task could raise `StateError` if it ends with uncommitted rows while the client has autocommit on. That needs a query on the program's connection as each task ends, and it cannot tell the task's rows from an import's or another thread's.

**Fix.** The change was undone, as it had traded one silent loss for several.

**Left.** `set_session` and `set_isolation_level` do not reach tasks, and nor does an assignment after the function's first launch. Tasks' rows are then lost unless they commit. `test_a_connection_keeps_the_clients_autocommit`, `test_a_connection_stays_read_only` and `test_a_connection_keeps_an_autocommit_from_after_a_launch` are expected to fail.

**Tests.** `tests/runtime/test_task_state_psycopg2.py`. The checks that the session travels became those expected failures, and the check of the `StateError` was removed.
