# An import saw a later value of a variable

Subject: Module state

**Found by** a model, testing from outside. The client set `DB_PATH`, imported `db`, and set it again. The worker's `db` connected to the second path. In 0.4.0 that was an error.

**Cause.** A worker set the launch's variables before any import.

**Fix.** The client notes the variables that the program has set as each import begins. Those that have changed since have that value during the worker's import.

**What is left.** One that was not set at all then. Removing it for the import would break a module that calls `load_dotenv()` and reads the result, on a node with no such file.

**Test.** "variable that is set again after an import", in `tests/runtime/test_task_state_modules.py`.
