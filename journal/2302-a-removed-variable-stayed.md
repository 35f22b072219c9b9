# A removed variable stayed in an embedded cluster's tasks

**Found by** a model that tested the client with ordinary programs. A script's first launch was inside `mock.patch.dict(os.environ, DRY_RUN="1")`. Every later task saw `DRY_RUN` too.

**Cause.** The embedded node inherits the script's variables as they are when it starts. The client sent a removal only for a variable that it had inherited itself.

**Fix.** The client notes the names that it passes on to a node, and sends a removal for each that has gone.

**What failed.** A script set a variable, imported a module that reads it, imported `hopstep`, connected, and removed it. With the first fix that module's import raised `KeyError` in the worker, as the client has no record of imports before its own. The second fix gave the variable to every such module. Another model then showed one that had been imported before the variable was set, and so opened the wrong database. One with a standard module's name was missed too. That guess is taken out: no removal is sent for a variable that was set before `import hopstep`.

**Left.** Such a variable still stays, in `test_a_removed_variable_from_before_hopsteps_import_is_gone`. And one bug is new: a library that a task imports beside other threads misses a removed variable, as it misses a changed one's old value. That is `test_a_library_that_a_thread_imports_finds_a_removed_variable`. The fix is kept, as the old bug took only `mock.patch.dict` round a first launch.

**Cost.** If the script later connects to a named cluster, its tasks there lack that variable even if the node has one of its own.

**Tests.** `tests/runtime/test_task_removed_variables.py`.
