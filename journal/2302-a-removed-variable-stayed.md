# A removed variable stays in an embedded cluster's tasks (open)

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. A script's first launch was inside `mock.patch.dict(os.environ, DRY_RUN="1")`. Every later task saw `DRY_RUN` too.

**Cause.** The embedded node inherits the script's variables as they are when it starts. The client sends a removal only for a variable that it inherited itself.

**Three fixes failed,** and all are undone. Models found each new bug.

| fix | what it broke |
|---|---|
| Send a removal for each name that the node was given | A module from before `import hopstep` that had read the variable raised `KeyError` in the worker |
| Also give the variable to every such module's import | One that was imported before the variable was set opened the wrong database. One with a standard module's name was missed |
| Send it only for names that were set after `import hopstep` | The wrong database, after a lazy connection under `PGDATABASE`, a reload or a nested import. A set-up hook, and a library that a thread imports, missed the variable. Removing `OMP_NUM_THREADS` took the node's own limit away |

The wrong guess was that the leftover served nothing. It also stands in for every reading that the client made while the variable was set, and only imports' readings are recorded. A true fix must record the others, or refuse the launch. A wrong database is worse than a flag that stays.

**Tests.** `test_a_variable_that_the_script_has_removed_is_gone` is expected to fail. `tests/runtime/test_task_removed_variables.py` has the programs that the fixes broke.
