# Handlers of other kinds got no records

**Found by** a model that compared ordinary programs with plain calls. Beside a console, a `QueueHandler` got none of the tasks' records. A subclass of `StreamHandler` that hid a secret was replaced by a plain one, which printed it.

**Cause.** Only plain files and terminals had stand-ins. Another kind was dropped, or printed if it was alone.

**Fix.** A worker stands in only for a handler that it can make. For any other it sends the record to the client's own, unless the program has made one of that class in the worker. To pickle the handler was not built: a queue, a buffer or a socket is of use only in the client.

A library's or a test runner's class does not by itself make logging travel, or every launch under pytest would have settings.

**A wrong guess.** At first a forked pool printed its records as before, secret and all. Now a child sends them if its parent could have.

**Left.** A saved job may have no client, and a record after the task's end has no way there. Both are printed as before, by a plain handler: `test_a_saved_jobs_record_passes_the_programs_handler`. To send them would lose each such record to hide a few.

**Tests.** `test_a_queue_beside_a_console_gets_the_records` and `test_a_handler_of_the_programs_class_gets_each_record_once`, in `tests/runtime/test_task_state_log_handlers.py`.
