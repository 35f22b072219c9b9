# An import's console kept its first level

Subject: Code, files and packages

**Found by** a model that compared ordinary programs with plain calls. `m.console.setLevel("INFO")` in the script reached no task.

**Cause.** A stand-in is silent once an import has made its twin. It passed on only a formatter of the program's class.

**Fix.** It passes on the level and a plain formatter too, if the twin has the same stream and `env_vars` are not meant to make imports differ. A task's handler on an open file is no twin, as with [1854](1854-a-collected-record-was-not-printed.md)'s `StringIO`.

**Tests.** `test_an_imports_console_has_the_scripts_changes` and `test_a_record_that_a_task_writes_to_its_own_file_is_printed_too`, in `tests/runtime/test_task_state_log_handlers.py`.
