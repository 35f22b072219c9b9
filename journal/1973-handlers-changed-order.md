# Handlers ran in another order

Subject: Code, files and packages

**Found by** a model that compared ordinary programs with plain calls. The console's filter hid a secret from the file after it, but not in tasks.

**Cause.** A worker put files first, and an import's handlers last.

**Fix.** Stand-ins have the client's order, and an import's handler comes right after its stand-in.

**Left.** A filter that only the client can run changes only the client's copy of the record: `test_a_file_has_what_an_earlier_filter_with_no_pickle_left`. The rest of that record's handlers would have to run in the client too. That was not tried.

**Test.** `test_a_file_has_what_an_earlier_handlers_filter_left`, in `tests/runtime/test_task_state_log_handlers.py`.
