# What an import does on other threads is not checked (open)

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. A module reset its tables and folders through a `ThreadPoolExecutor`. Each worker did so again, and the client's rows were gone. With a plain `map` the task raises `StateError`.

**Cause.** The guards ask whether the calling thread is importing, and look only at its frames.

**What failed.** In a prototype, a thread or a pool's job that an import starts counted as that import for as long as it lasted.

| program | today | prototype |
|---|---|---|
| A pool drops a table | Rows lost | The task raised SQLite's "interrupted", as the refusal stays on the pool's thread |
| A pool removes a folder | Rows lost | Still lost |
| A short import starts a thread that adds and expires heartbeats in SQLite | Runs | Runs |
| The same, but the import takes 0.3 s more | Runs | **The thread had died** in 3 of 3 runs, and the task went on |

The first two rows might be mended by sharing more of the import's state. The last cannot: nothing tells a reset from a thread that is meant to run in each worker, and the outcome would hang on timing. So the prototype was dropped. A rule for only the jobs that an import waits for was not tried.

**Test.** `test_an_imports_pool_leaves_the_clients_rows` is expected to fail.
