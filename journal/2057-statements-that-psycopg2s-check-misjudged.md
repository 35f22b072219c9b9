# Statements that the check of psycopg2 missed or refused

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. An import's `copy_from` and `execute(query=...)` ran again in each worker. Its `PREPARE` and `COPY ... TO STDOUT` got `StateError`.

**Cause.** `copy_from` was not wrapped, only an argument by position was read, and the two statements were not listed as harmless.

**Fix.** The first two are checked, and the others pass. `EXECUTE`, and a `COPY` around a change, are still refused.

**A wrong turn.** Another model found that `copy_from` was now refused into a table from `CREATE LOCAL TEMP TABLE`, or in `pg_temp`. Those now count as the worker's own, as do `GLOBAL TEMP` and a new `UNLOGGED` table.

**Left.** `callproc` is a `SELECT` of a function, and those pass whatever the function does: `test_an_imports_call_of_a_servers_function_leaves_the_rows`.

**Test.** `test_an_import_is_refused_only_if_it_would_change_rows`.
