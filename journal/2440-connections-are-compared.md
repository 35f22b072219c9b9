# A connection's settings are compared, and not carried

Subject: Module state

**Found by** models, in [2056](2056-psycopg2s-session-stayed-at-home.md). Tasks lost their rows to an autocommit that the client had turned on by a method, after a launch, behind a cursor, or on a lazy or pooled connection. A read-only connection wrote.

| option | result |
|---|---|
| Carry the session | Built twice, and [undone](2240-carrying-psycopg2s-session-was-undone.md). Imports and set-ups ran under settings that they never had in the client |
| Raise if a task ends with uncommitted rows | Not built. It needs a query, and misses a read-only connection |
| Compare as each task ends | Not built. It refuses a task that sets its own connection, and lets a read-only one write first |
| **Compare once in each process, as soon as the worker's connection exists** | Built |

**The rule.** A connection is whatever has `commit` and `cursor`, as PEP 249 asks. Its settings are the public attributes that its class lets users set: native fields, and properties with a setter. No library is named. The client finds them behind the globals that a task can reach, and sends each with its path. A worker follows the same path before a task, after an import and after a task. Once they agree it forgets that one, so tasks may change their own.

- A pool may hand out any of its idle connections, so a step into a library's list stands for all its items. A library's dict is not entered: psycopg2's pool keeps there what it has lent.
- An attribute that the task's code assigns, outside a set-up, is left out. That is the worker's own, as any other place is.
- What a library keeps for each thread is not entered, as Django turns autocommit off there for each `atomic` block.
- A launch follows each path again, and holds no connection, so one still closes when the program drops it.

**Cost.** Nothing, unless a module with PEP 249's `apilevel` has been imported. Then a function's first launch explores its reach once more, and each launch reads its connections' settings. The client's first lazy connection costs one new process. On a busy machine and a development build, a launch that reaches one SQLite connection took 9.7 to 15.4 µs with the check and 9.3 to 13.9 without, in three runs of each. The rest was not timed.

**It refuses programs that were right.** Six tests of 2240 launch while the client's session differs, with tasks that do not depend on it. They now say `per_worker`, and keep their answers. `set_isolation_level(0)` and then `(1)` leaves a level that the worker's lacks, so it raises too.

**Left.** A connection that the task itself opens is compared only as the task ends, so a read-only one may have written by then. SQLAlchemy's engine sets its `isolation_level` by a listener as it lends a connection, so an idle one shows nothing. `test_no_row_is_lost_to_the_clients_autocommit` is expected to fail for both ways to give it one.

**Tests.** `tests/runtime/test_task_state_connections.py`.
