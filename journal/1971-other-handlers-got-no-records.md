# Handlers of other kinds got no records

Subject: Code, files and packages

**This fix was undone ([1977](1977-relayed-records-are-undone.md)). [2430](2430-records-reach-the-clients-handlers.md) mends the bug.**

**Found by** a model that compared ordinary programs with plain calls. Beside a console, a `QueueHandler` got none of the tasks' records. A subclass of `StreamHandler` that hid a secret was replaced by a plain one, which printed it.

**Cause.** Only plain files and terminals had stand-ins. Another kind was dropped, or printed if it was alone.

**The attempt.** A worker stands in only for a handler that it can make. For any other it sends the record to the client's own, unless the program has made one of that class in the worker. To pickle the handler was not built: a queue, a buffer or a socket is of use only in the client.

A library's or a test runner's class does not by itself make logging travel, or every launch under pytest would have settings.

**A wrong guess.** At first a forked pool printed its records as before, secret and all. Now a child sends them if its parent could have.

It never covered a saved job, which may have no client, or a record after the task's end.

**Tests,** expected to fail, in `tests/known_issues/test_known_logs.py`: `test_a_queue_beside_a_console_gets_the_records`, `test_a_record_passes_the_scripts_own_handler` and `test_a_record_passes_only_an_imports_own_handler`.
