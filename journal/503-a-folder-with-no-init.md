# A module in a folder with no `__init__.py` had no state

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. After `import app.config` and `app.config.DRY_RUN = True`, a task charged.

**Cause.** Reach went from a package to its modules through the package's globals. A namespace package has no file, and so was not among the client's modules.

**Fix.** A module is in reach if its package is, and code in reach mentions its last name.

**Tests.** The first two programs in `tests/runtime/test_task_state_reach.py`.
