# What only the client's import assigned in a library was dropped

Subject: Module state

**Found by** a model that tested the client from outside. `config.py` set a library's global at its top level. A task whose module did not import `config` had the default, with no error.

**Cause.** No module's top level counted, on the ground that a worker runs those itself.

**Fix.** All count, less those of the modules that the state's tasks import. Those stay the worker's, as they may assign its pid.

**Test.** "assignment by a module that the task does not import" in `tests/runtime/state_differences.txt`.
