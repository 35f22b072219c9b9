# A dict that `exec` had had killed every worker

Subject: Module state

**Found by** a model, testing from outside. It was new in this release. A settings file read by `exec(text, SETTINGS)` made each worker exit with code 70.

**Cause.** `exec` leaves the built-ins' dict there. That counted as a container that the import had made, so the worker emptied its own built-ins to fill them.

**Fix.** A module's dict goes by the module's name. One of the program's brings all its globals into reach, as the module would.

**Tests.** The first two programs in `tests/runtime/test_task_state_objects.py`.
