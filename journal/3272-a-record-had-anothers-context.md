# A log record had another launch's context and handler

Subject: Module state

**Found** by a model tester. With four threads a quarter of the records were stamped with another request's id, past 1,024 launches with none, and an actor's with its maker's. With a handler for each launch, all records went to the last.

**Cause.** A context was looked up as the latest at or before the task's id, but ids are minted before the pickling and noted after it. Methods noted none. A handler was found by its logger, class and position.

**Fix.** Each run of equal launches has its range of ids, its context and the handlers that were described for it, and a launch that is noted late splits the range. An unknown id gets an empty context. The latest 1,024 runs are kept, and an older one while its last ref is held.

**Not chosen.** A larger fixed number would keep that many requests' objects for ever. A serial in a handler's place would give each launch its own module state, and so its own worker.

**Left.** More than 1,024 launches in different contexts, whose refs are all dropped at once, still lose theirs.

**Tests.** `tests/runtime/test_records_of_launches.py`.
