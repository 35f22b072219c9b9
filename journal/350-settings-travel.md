# A process's settings stayed at home

Subject: Module state

**Found by** models. With `decimal`'s rounding set as money code does, a task rounded 10.125 the other way. The manual said so, which mended nothing. A variable whose name was
not a string in the task's own code was lost too, and a module's `setLevel` undid the client's.

**Fix.** A fixed list travels: all variables that the program has set, `decimal`'s context, numpy's error modes, the recursion limit, warning filters, the folder after a `chdir`, and log levels.
Each is sent only if it differs from a new process's, so most programs have none. Warning filters go only if one makes errors, as libraries add the others with every import, and each would be a new state.
Variables are applied before any import, and the rest again after the imports that the client had.

A variable that is set to the value that it inherited is told by the identity of its bytes.

`os.environ |= ...` and an assignment in a one-line `if` now also keep libraries from being preloaded. My first search for those matched text inside strings, and three tests of warm starts failed.

**Cost.** Each launch reads these. More variables leave the client, secrets from `load_dotenv` among them, and saved jobs store them.

**Tests.** "process settings" and "level set after the import's", in `tests/runtime/test_task_state_kinds.py`.
