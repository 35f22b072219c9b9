# A deque or a set that a thread was changing failed tasks

Subject: Module state

**Found by** a model, testing from outside. A client's thread kept a module's cache, with a deque of recent keys. Now and then a task raised "deque mutated during iteration". It showed in one of two runs of 300 launches.

**Cause.** The snapshot made the container's iterator in one call and drained it in the next. Python can switch threads between the two.

**Fix.** Native code does both within one call.

**Tests.** "busy thread that changes each deque" and the next, in `tests/runtime/test_task_state_modules.py`.
