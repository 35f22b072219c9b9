# A UTC log had local time

Subject: Code, files and packages

**Found by** a model that compared ordinary programs with plain calls. A formatter's `converter = time.gmtime` reached no task.

**Cause.** Of a plain formatter that prints, only its texts travelled.

**Fix.** One with any attribute of its own is pickled whole. The class's `converter` travels too.

**Left.** A change to either after a launch is seen only with the next change of settings. `addLevelName`, `terminator` and `captureWarnings` were not tried.

**Test.** `test_a_formatter_keeps_its_clock`, in `tests/runtime/test_task_state_log_handlers.py`.
