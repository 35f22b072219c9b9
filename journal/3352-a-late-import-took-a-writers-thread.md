# A late import took a writer's thread for its own

Subject: Code, files and packages

**Found by** a model tester. A task gave 40 rows to its module's writer thread, and then imported another module. 26 were written, and `StateError` blamed a module with no SQL. 0.6.0 was right.

**Cause.** While an import ran, each thread that any earlier import had started counted as working for it. That was meant for an import that hands a `DELETE` to another module's pool.

| option | verdict |
|---|---|
| Count only the import's own threads | It gives up the case of the pool |
| Count a thread that was idle as the import began | A writer that has just been woken still looks idle |
| **Count it before any task's code has run, and later only while the import is inside `threading`, `queue`, `concurrent`, `asyncio` or `multiprocessing`** | Built |

**Left.** A late import that hands a statement to an older thread and does not wait for it is not checked, like any thread that outlives its import.

**Test.** "a late import beside a writer's thread" in `tests/runtime/state_ordinary.txt`.
