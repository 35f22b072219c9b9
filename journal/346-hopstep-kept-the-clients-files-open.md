# Importing hopstep left a module's output file empty

Subject: Code, files and packages

**Found by** a model, testing 0.4.0 from outside. A module had `OUT = open(...)`, the script wrote 100 rows and exited with 0, and the file was empty. No task was needed.
A replaced global was never closed either, and `resize` failed on a module's array.

**Cause.** To know an import's objects by their addresses, the client kept each alive, in a Rust static that nothing dropped. The watch of the last launch did the same.

**Fix.** The record of an import now holds:

| for | |
|---|---|
| dicts, lists, cells and arrays | only the address. If another takes it, that is paired with the wrong object in the worker, which does no harm, as [all its contents travel](345-a-process-serves-one-state.md) |
| what allows it | a weak reference |
| the rest, such as an `sqlite3.Connection` | the object, until a launch finds that nothing else holds it |

Both tables are emptied at exit. An address alone would not do for a connection: `DB = None; DB = connect(other)` reuses it, and the task would get the import's database in silence.
A weak reference would not do for an array, as numpy then refuses `resize`.

**What is left.** A launch's watch still holds what its task could reach, until the next launch or the exit.

**Tests.** `test_a_modules_file_is_written_as_the_client_exits` and `test_what_an_import_made_ends_when_the_program_lets_go`, in `tests/runtime/test_task_state_kinds.py`.
