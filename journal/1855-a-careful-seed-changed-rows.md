# An import's `INSERT OR IGNORE` doubled a row, or brought one back

Subject: Code, files and packages

**Found by** a model's review of [1372](1372-an-imports-sql-emptied-a-table.md). An import's `PRAGMA user_version = 1` likewise undid the client's migration.

**Cause.** Those statements were taken to be harmless by their text.

**Fix.** They are judged by their effect, and raise `StateError` if they have any. In a transaction, SQLite's count of changes shows it before the commit. Otherwise the insert is tried inside the program's own statement, whose interruption undoes both. Only the client's very file is checked, as a node's file of that name needs its seeds. Jobs that were saved before are not.

**What failed.** The first version tried every insert. With 30,000 seeds it held the lock until other workers timed out, and it refused `0.1 * 3` as a key, since a traced statement has only 15 digits. Python also began a transaction for the trial, which nobody ended. A leading semicolon hides the verb from it.

To undo the insert in silence would give the plain call's rows. But a row that each process is meant to add looks the same, so it raises. One with the worker's pid in it passes.

**Cost.** An import that sets `user_version` to 1 and then to 2 now raises. So does one that adds a row under a new id, or seeds a computed float as a key outside a transaction.

**Left.** A server's `ON CONFLICT DO NOTHING` still passes, as nothing shows that the server is the client's.

**Tests.** `test_a_seed_that_would_change_the_clients_database_raises` and `test_any_other_seed_runs`.

**Undone** in [1873](1873-the-new-guards-disturbed-right-programs.md) for `user_version` and for computed rows.
