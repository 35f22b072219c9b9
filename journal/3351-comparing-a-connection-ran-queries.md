# Comparing a connection ran queries

Subject: Module state

**Found by** a model tester, with real libraries. All of these worked on 0.6.0.

| program | what happened | cause |
|---|---|---|
| peewee on SQLite | The launch after a task's first write raised `StateError`, and `db.connect()` found the database open | [The comparison](2440-connections-are-compared.md) called each property that has a setter. peewee's run a `PRAGMA`, which connects, and one counts other connections' commits |
| One `VACUUM` by SQLAlchemy | Every later task raised | It puts the level back as "read committed", and a new connection has `None` |
| A pool's helper assigns `autocommit` at each loan | Every task raised | What the task's code assigns is left out by its object, and nothing shows which one a pool lends |

**Fix.** A property is never called. It counts only if the object keeps its value under the same name with an underscore, as psycopg 3 and peewee do. `None`, `False` and "read committed" agree. For a pooled connection, an attribute is left out if the task's code assigns that name in any object, outside a set-up.

To call only the getters whose bytecode has no call was the other option. It is one more guess, and a getter can reach a query through another property.

**Cost.** A driver whose properties keep their values elsewhere is no longer compared. If a server's default level is stricter than "read committed", a worker uses that where the client has chosen the weaker one.

**Tests.** `tests/runtime/test_task_state_lent_connections.py`, and "a property that connects" in `state_ordinary.txt`.
