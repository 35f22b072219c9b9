# A rollover waited for our lock

Subject: Code, files and packages

**Found by** a model that tried [1970](1970-a-rotating-log-lost-records.md)'s fix. A handler that took `flock` on its log in `doRollover` hung, in the client too.

**Cause.** We held that lock around `emit`, on another descriptor.

| option | verdict |
|---|---|
| No lock | Records are lost while a log is compressed |
| No lock for subclasses | A plain handler's `rotator` may lock the log too. Not built |
| A lock file | It would be left beside the log. Not built |
| **Lock one byte of `/dev/null`, chosen by the log's real path** | Built. The lock belongs to the descriptor, so closing another does not release it |

A timed rollover locks the log itself again, as it did before 1970, since other machines see only that. Each wait ends after some 5 s.

**Left.** Read and not tried: machines, or containers with their own `/dev`, do not share the byte. A timed handler's `rotator` that takes `flock` on the log still hangs, as it did before 1970. The cost for each record was not measured again.

**Test.** `test_a_rollover_may_lock_its_log`, in `tests/runtime/test_task_state_log_handlers.py`.
