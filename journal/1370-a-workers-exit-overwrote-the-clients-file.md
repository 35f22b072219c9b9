# A worker's exit overwrote the client's file

Subject: Code, files and packages

**Found by** a model that ran programs with plain calls and with tasks. 0.5.0 has it.

**How it showed.** A module loaded a JSON file at its import and saved it by `atexit`, or kept a `shelve` open. Only the client added rows. Afterwards the file had none, and nothing had raised.

**Cause.** Each worker's import registers the handler again, and the worker ends after the client. The guard on files looked only under imports and set-ups.

**Fix.** While a worker ends, it may replace only a version of a file that it knows: one that it wrote, one that it read and that is older than the worker, one that the handler has just read, or one that is older than the program. The same holds while a copy of a client's object is finalised, for what was written after the copy came.

| option | verdict |
|---|---|
| Run no handler that an import has registered | A handler that flushes tasks' buffered rows loses them. Not built |
| Refuse any file that the client has written | The client's own handler writes after its last launch, so no list has that file. Not built |
| Raise in the `open` | It cuts off the rest of the handler. Kept only for `os.open` and `truncate` |
| **Judge by `stat`, and give a stale writer a scratch file** | Built |

- **Tasks' rows.** Where only tasks add rows, the client saves `{}`, and the late worker's overwrite had been right by luck. To refuse it would have been a new loss. So a worker whose modules' data has changed since their imports may still save, if the other's version is just what the worker's import read, or an empty container where it read nothing. Otherwise its version is kept beside the file.
- That test on contents is not enough alone: the client may have added a row before the launch, and removed it since. Hence the digest of the modules' data. It is taken only if the code mentions an exit handler, a finaliser or a shelf, and gives up past 20,000 objects or at a native one.
- **The race.** The client's `shutdown` is an exit handler too, so workers often end just as the client saves. The check and the truncation are made under a lease, which holds up other processes' `open`. Each write checks again, and goes to a scratch file once another process has written. A lease does not stop a rename, so the worker's is made as an exchange, and undone if what comes out is not the version that was judged.
- **Removals.** A file that this worker's subprocess has written looks like another's. To spare all of those would have skipped a task's own `rename(part, whole)`. So one is spared only if the client has listed it or has it open, an import has read it, or tasks have left nothing to finish.
- **SQL.** If tasks have left nothing to save and have not used a SQLite file, only harmless statements and plain inserts run on it.

**What the first version got wrong.** `NamedTemporaryFile(dir=...)` calls `open` on the folder, so the worker took the whole folder for its own, and overwrote the client's file in each run of a model-written program.

A model that tested it from outside found more, of which the first three were new losses.

- The digest passed over native objects, so counts in a numpy array seemed to be no data, and their `UPDATE` was refused. What cannot be seen now counts as changed. A server's statements are no longer judged at the exit, as nothing notes that tasks have used it.
- A lock file that had a pid in it got a scratch file, so `flock` locked nothing. In a program that mentions locks, the scratch file now comes at the first write.
- A handler that opened the file, waited for its lock and then read it was judged by the version at the `open`.
- The worker could save a version that was the other's with one piece put in. That brought back rows which the client had removed, and never held for a pickle.

A file that was written just before the program began could pass for one of its own, as a process's start is known only to 10 ms. `test_a_worker_saves_a_whole_table_where_the_client_would` failed now and then for that.

**Left.** Native code is not seen, nor is a file that the handler opens with `"r+"`. A handler's SQL runs unchecked once tasks have changed any of their modules' data. A copy's finaliser still releases a lease that is no file. The client's own handler still overwrites what a worker has saved before it.

**Tests.** `tests/runtime/test_task_state_exits.py`.
