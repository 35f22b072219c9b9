# structlog's exception lost its traceback

Subject: Module state

**Found by** a model tester. With structlog's `ProcessorFormatter` on a handler that runs in the client, `log.exception` had no traceback.

**Cause.** That formatter asks `sys.exc_info()` itself. Only the program's own formatters ran in the task, so it asked in the client.

**Fix.** While an exception is being handled, any formatter but the standard one runs in the task.

**Test.** "structlog's exception" in `tests/runtime/state_ordinary.txt`.
