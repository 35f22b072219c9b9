# A changed copy's `__del__` removed the client's files

Subject: Pickles, errors and a script's values

**Found by** a model, as what [532](532-a-copy-was-finalised.md) left. A task appended a row to its argument, and the copy's `__del__` removed the folder that the client still used. So did any copy whose class has `__setstate__`.

**Cause.** Such a copy is finalised, so that its rows are written, and its `__del__` does all its work.

**Fix.** While it runs, `os.remove`, `os.unlink`, `os.rmdir` and `shutil.rmtree` pass over the client's files on that thread. The client's own object removes those later.
A file is the client's if it has not changed since the copy came, or the copy came with its path and it existed then. What a task has made is still removed.

| option | verdict |
|---|---|
| Finalise no copy | A writer that flushes in `__del__` loses the task's rows. |
| An audit hook | It can only raise, so a flush after the removal is lost. It also stays for the life of the process. |
| Spare every path that the copy came with | A lock file that the task makes at that path would stay, and block the next task. |
| The same for a class with `__reduce__` | Tried. Its constructor runs in the worker and computes the paths, so they cannot be told from files of the copy's own. A folder was half removed. |

**What is left.** Other work of such a `__del__`, as releasing a lease; a class with `__reduce__`; and a file with a computed name that a task has written to.

**Cost** (not measured). As such a copy arrives, one `lstat` for each string among its nearest 256 objects. A `__del__` that is meant to remove an older file in the worker no longer does.

**Test.** `test_a_copy_that_a_task_has_changed_leaves_the_clients_files`. Every case fails on 0.4.0.

A model that tested the change measured 1.6 s, for 0.5, with an argument of 10,000 such objects.
