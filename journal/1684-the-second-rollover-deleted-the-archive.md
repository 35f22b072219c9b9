# The second rollover deleted the archive

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** A module had a `TimedRotatingFileHandler`. After midnight the client rolled over, then a worker did, and yesterday's log was gone.

**Cause.** Each process has its own due time, and Python 3.11 removes an archive of the same name.

**Fix.** Rollovers take turns under a lock on the folder. A handler whose file has been replaced meanwhile only opens the new one. The client's handler is wrapped too, since it may be the second. To let only the client roll over was not built: a log that only tasks write would grow for good.

**Tests.** `tests/runtime/test_task_state_rows.py`.
