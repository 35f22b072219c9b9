# A removed variable stayed in an embedded cluster's tasks

**Found by** a model that tested the client with ordinary programs. A script's first launch was inside `mock.patch.dict(os.environ, DRY_RUN="1")`. Every later task saw `DRY_RUN` too.

**Cause.** The embedded node inherits the script's variables as they are when it starts. The client sent a removal only for a variable that it had inherited itself.

**Fix.** The client notes the names that it passes on to a node, and sends a removal for each that has gone.

**What failed.** A script set a variable, imported a module that reads it, imported `hopstep`, connected, and removed it. With the first fix that module's import raised `KeyError` in the worker, as the client has no record of imports before its own. Such modules now find the removed variable as they are imported.

**Cost.** If the script later connects to a named cluster, its tasks there lack that variable even if the node has one of its own.

**Tests.** `test_a_variable_that_the_script_has_removed_is_gone` and `test_an_import_still_finds_a_variable_that_the_script_removed_after_it`.
