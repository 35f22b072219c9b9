# A logger with no level sent no handlers

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** The script gave a named logger a file and no level, and tasks' records missed it.

**Cause.** Such loggers were passed over.

**Fix.** Their files and printing handlers travel, if they have no other kind. Stand-ins for only some would stop a set-up that says `if not log.handlers` from adding the rest, so that case stays open.

**Tests.** `tests/runtime/test_task_state_logs.py`.
