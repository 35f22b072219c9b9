# A module with a class of its own was refused

Subject: Module state

**Found by** a model, testing from outside. It was new in this release. After `from pygments import lexers`, a task that used it was told that the client had changed it.

**Cause.** Only a module of exactly `ModuleType` went by its name.

**Fix.** Any does. Its name is read from its dict, so a lazy one is not loaded.

**Test.** "modules with classes of their own", in `tests/runtime/test_task_state_objects.py`.
