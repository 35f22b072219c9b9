# Variables that were set before `import hopstep` stayed at home

Subject: Module state

**Found by** a model, testing the debugger: a script that began with `load_dotenv()` gave its tasks the variables only under `hopstep debug`, which imports hopstep first.

**Cause.** "Inherited" meant what the environment held as hopstep was imported.

**Fix.** It is read from `/proc/self/environ`. A process that has set its title has wiped that, and one that has changed its user may not read it. Then the old rule holds: taking `PATH` and every secret for the program's own would be worse.

**Test.** "variable that is set before hopstep is imported", in `tests/runtime/test_task_state_kinds.py`.
