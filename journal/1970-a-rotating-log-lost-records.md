# A rotating log lost records

Subject: Code, files and packages

**Found by** a model that compared ordinary programs with plain calls. A worker rolled a full log over after the client had, which deleted an archive. With a timed log and a gzip `rotator`, it wrote to the removed file.

**Cause.** [1684](1684-the-second-rollover-deleted-the-archive.md) covered only the timed class, and looked only when this process was due.

**Fix.** For each record, a rotating handler takes a lock, and opens the file again if the path now names another. A worker's stand-in takes the same lock. To lock only for a rollover would still lose what is written while the file is compressed, so that was not built.

**Cost.** A record took 37 µs in place of 16, on a busy machine. That was with a lock on the log itself, which could deadlock: [1984](1984-a-rollover-waited-for-our-lock.md) has the one that replaced it.

**Left.** Read and not tried: a rollover that takes over 5 s is not waited for. If the program itself renames a rotating log, later records go to a new file at the old path.

**Tests.** `test_a_worker_follows_a_log_that_the_client_has_rolled_over` and `test_no_record_is_lost_while_a_log_is_compressed`, in `tests/runtime/test_task_state_log_handlers.py`.
