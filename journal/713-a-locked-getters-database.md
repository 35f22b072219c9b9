# A getter that takes a lock gave an empty database

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. With `with _lock: ... return _db`, a task's SQLite database in memory lacked the client's rows.

**Cause.** The worker opens it by a getter, which was known by the instruction before its return. In a `with` or a `try` that is the clean-up's.

**Fix.** The `return` statements in its text count too. The instructions still serve where there is no text.

**Test.** "database in memory behind a lock", in `tests/runtime/test_task_state_set_ups.py`.

**Cost.** A model showed that a task hangs if it first imports that module while it holds the getter's lock, as the import now calls the getter. The empty table was silent, so the fix stands.
