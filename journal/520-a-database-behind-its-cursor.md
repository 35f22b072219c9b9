# A database behind its cursor lacked the client's rows

Subject: Module state

**Found by** a model, testing [the pages of a database in memory](364-changes-inside-a-connection.md) from outside. A task that named only the module's cursor counted no rows.

**Cause.** Pages went with a connection that was in reach, and that one was not.

**Fix.** They go with a cursor too. A worker fills each database once.

**Test.** "database behind its cursor", in `tests/runtime/test_task_state_modules.py`.
