# The new guards disturbed right programs

Subject: Code, files and packages

**Found by** a model that compared programs before and after entries 1855 to 1871. Where they differ, this entry holds.

| how it showed | cause | fix |
|---|---|---|
| A handler renamed its tasks' folder and removed the parent. The rows were gone | The move was left to a client whose own handler had nothing to publish | Only a handler with nothing from tasks leaves it, and only if it holds a file of the client's |
| A handler saved rows with empty settings, or no columns | All that it read beside an `INSERT` or an append was taken for a buffer | Undone |
| Rows in UTF-16, and rows that begin with a line break, were torn | A buffer was cut within one `write` | Undone |
| A handler found a file that it had just removed, and left out its header | `os.stat` has no audit event | Undone. A later worker's `mkdir` failed too |
| A seed of `1 / 3` was refused | The trial has only 15 digits | Outside a transaction, a seed with a float is not checked |
| A subclass of `sqlite3.Connection` and `ABC` failed | Our metaclass | Undone |
| An import that set `user_version` to 1 and then to 2 raised | The first alone would undo a migration | Undone |
| An import's row for each process raised | It is new, as a deleted seed is | A seed is checked only if all its values are in the program's text |
| A file that a task had drained was filled again | [The watch on set-ups](1871-a-set-ups-native-code.md) | Undone |

Narrower versions of the four guards on buffers, lines, removals and the class were built, and passed these programs. They guessed again, and no tester could have tried them, so the older bugs are open instead. No tester has tried the repairs that stay.

**Left,** as before these entries: all that a function reads beside `open(path, "a")` is taken for a buffer. A handler that merges parts by native code and removes them can double rows. If the client's clean-up comes before a worker's rename, that worker's rows are lost.

**Tests.** `test_a_handler_publishes_its_tasks_folder` and the one after it, and `test_a_seed_with_a_computed_float_runs`.
