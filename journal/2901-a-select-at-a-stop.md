# A `SELECT` at a stop

Subject: Looking at values

**Problem.** In a model-made trial, `p rate(uri)` gave "access permission denied". An expression runs in a fork that may take no lock, and the task's own connection has dead descriptors there.

| option | verdict |
|---|---|
| Let it take a reader's lock | A writer with no busy timeout then fails, so something typed would change a job's result. In WAL mode a reader also writes to the shared index |
| Let locks only seem to be taken | It could show half of a commit |
| Replace `sqlite3.connect` in the fork | It misses the task's own connection, which is what people type first, and every other binding |
| Confine the fork as a copy is | A thread and a layer on disk for every expression. A process has one listener, so it fails at a stop in a copy |
| Copy each open database as the fork starts | Every `p x` would pay for it |
| **Swap the files at the first lock** | Chosen, and the only one built |

**The rule.** SQLite asks for a lock before it trusts what it reads. The fork's filter traps that call. The handler takes [a whole version](2661-a-whole-version-of-a-database.md) into memory,
and puts it in place of each descriptor and mapping of the database, its log and its index (`confine/src/readers.rs`). Later opens get the version too. An expression that asks for no lock pays nothing.

- The index is copied with its header cleared, so SQLite builds it anew from the log that was taken. The live index would describe another moment.
- A copy falls back on a reader's lock when writers spoil every try. An expression never does, and fails after a second with the reason.
- A journal that may need rolling back counts as a write in progress, as a connection that can only read could not mend it.

**Limits.** The task's own connection asks for no lock while it is inside a transaction or has a cursor open, so it has only the pages in its cache. A server's database is out of reach, as an expression sends nothing.
The fork's limit on a file's size rose from 64 to 256 MiB, and that also bounds what it prints.

**Tests.** `tests/debugger/test_queries.py`, in both journal modes, with the task's connection and a new one. A writer with no busy timeout moves money between the file's two ends every 2 ms. It must never fail, and every sum must be 0.

**A model-made trial** killed a writer six times in each of three journal modes, three of them in the middle of a transaction that had spilled to disk. No query saw a mixed version, and none after a crash changed a file.
In WAL mode each gave the last commit. With a rollback journal each failed until another connection had rolled back, and wrongly said that the file was being written.
