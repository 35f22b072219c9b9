# Strict settings failed a worker's import

Subject: Module state

**Found by** a model, testing from outside. It worked on 0.4.0. A script imported its modules, and then called `numpy.seterr(all="raise")`, made warnings errors, or set a `decimal` trap. Every task failed on what a module had computed at its top level. A low precision did the same, and so did a library that warns as it is imported.

**Cause.** A worker applies the client's settings before it loads a task, and so before its imports.

**Fix.** While a worker imports a library, or a module that the client has imported, warnings and float errors are ignored and added traps are off. The precision is the one that the client's import began with.

| option | verdict |
|---|---|
| Apply the settings after the task's function is loaded | Arguments and the task's own code import too |
| Record all the settings for each import | Only the program's own imports are seen, and none before `import hopstep`. The client's import has passed, and its values travel anyway |

**Cost.** A task that is the first to import a library gets no error for that import's warnings. Filters belong to the process, so its other threads get none meanwhile. Only a program with such settings pays for a call at each import.

**Tests.** "float errors only after the import" and the next four, in `tests/runtime/test_task_state_modules.py`.
