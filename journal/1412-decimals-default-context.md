# A task's threads rounded by decimal's first default

Subject: Module state

**Found by** a model that tested the client from outside. After `decimal.DefaultContext.rounding = ROUND_HALF_UP`, a task's thread gave 2.34 for 2.35.

**Cause.** An object with its own `__setattr__` is taken for a proxy, so the assignment did not travel.

**Fix.** The default's precision and rounding are a listed setting. A worker makes its own thread's context first, as the client's may be older than the change.

**Test.** "decimal's default for new threads" in `tests/runtime/state_differences.txt`.
