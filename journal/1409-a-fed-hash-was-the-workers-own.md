# A hash that the client had fed was the worker's own

Subject: Module state

**Found by** a model's review of what the tests accept. After `SEEN.update(order)` on a module's `hashlib` object, or with a random key in it, a task's digest differed with no error.

**Cause.** It cannot be pickled, so it counted as a connection, and no reader showed its contents.

**Fix.** A launch reads its digest. A worker whose own differs raises `StateError` where it is used. Only three bytes of a checksum travel.

**Tests.** "hash that the client has fed" in `tests/runtime/test_task_state_limits.py`, and "native object with a random key" in `test_task_state_repeats.py`.
