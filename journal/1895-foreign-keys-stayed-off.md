# Foreign keys stayed off in tasks

Subject: Module state

**Found by** a model that compared tasks with plain calls. Only the client had run `PRAGMA foreign_keys = ON` on a module's connection, so a task's `DELETE` did not cascade.

**Cause.** SQLite keeps that inside the connection.

**Fix.** The client asks the connection as it makes a state, if the program mentions `foreign_keys`.

| tried | outcome |
|---|---|
| Ask at each launch too | The program's trace callback saw 78 statements in ten launches, for 10 |
| Ask every connection | The first query changes its cache of statements, so each program with SQLite got a second worker |

**Left.** Other pragmas, and one that comes after a launch and changes nothing else that is watched.

**Tests.** `test_a_task_has_the_foreign_keys_that_the_client_has_turned_on`. "pragma dropped", in `tests/known_issues/known_repeats.txt`, is expected to fail.
