# Rows that a task wrote beside `__file__` went to the node's cache

Subject: Code, files and packages

**Found by** a model, in [a check of which code reaches a task](1307-a-check-of-which-code-reaches-a-task.md).

**How it showed.** With `py_modules`, or on a machine without the client's folder, `BASE_DIR / "db.sqlite3"` was a new file. Tasks committed to it with no error, and the node's next start deleted it.

**Cause.** `__file__` led into the node's copy of the code, which is writable.

| option | verdict |
|---|---|
| Make the copy read-only | Root ignores that, and a settings module that opens a log would fail every task. Not built |
| Raise at each `open` for writing | It refuses scratch files, locks and an import's generated tables. Kept only for shipped files, which other clients may be reading |
| Always use the client's path where it exists | Another machine may have another checkout there, and a saved job would read a later deploy's data. Not built |
| **The client's path while the client runs on this machine. Elsewhere, judge what a task leaves** | Built |

A bundle with `py_modules` ends with the client's boot id, its pid and each folder's inode. An older bundle has none, and so uses the copy as before.
In the copy, a worker notes each file that is opened for writing or given to SQLite. As the task ends, one that has changed and is not empty raises `StateError`. What an import writes is accepted, as the client's own import has written the real file. A file that an import leaves open is flushed and judged after each task.

**Cost.** A task that keeps a cache beside its package now raises on another machine.

**Left.** Native code and subprocesses are not seen. A task that only queries a database which its import has just made in the copy finds no rows, with no error.

**Tests.** `test_py_modules_keeps_the_rows_that_a_task_writes_beside_the_package`, `test_a_task_that_leaves_rows_in_the_nodes_copy_raises` and `test_a_write_to_the_nodes_copy_that_loses_nothing_passes`.
