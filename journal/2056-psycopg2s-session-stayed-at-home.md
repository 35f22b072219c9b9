# psycopg2's `set_session` did not reach tasks

**Found by** a model that tested the client with ordinary programs. The script turned on autocommit by a method of an import's connection. Tasks' rows were never committed.

**Cause.** A native property travelled only if the program assigned it by name. Even then, a change after the first launch went unseen.

**Fix.** The four settings of a session always travel, and each launch looks at them. They cannot be set in a transaction, so one that the import has left open is committed first, if a setting differs.

**A wrong turn.** At first they were given whenever an import led to the connection. A task's late import then committed that task's own transaction. Each is now given once.

**Cost** (not measured). A launch after a change to one gets new workers.

**Tests.** `tests/runtime/test_task_state_psycopg2.py`, which needs psycopg2 and PostgreSQL.
