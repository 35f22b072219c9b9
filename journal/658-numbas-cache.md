# numba's `cache=True` failed on another machine, or ran old code

Subject: Code, files and packages

**Found by** a model, testing 0.4.0. Where a node lacked the client's folder, a module with `@njit(cache=True)` could not be imported: "no locator available".
Reading numba showed a second form. Where the node has that path, workers shared a cache whose stamp is that file's. Compiled code holds the globals that it read,
so a run that set `RATE = 4` got the results of an earlier run's `RATE = 3`.

**Cause.** Shipped code keeps the client's path, for tracebacks and breakpoints. numba takes that for a file on this machine.

**Fix.** In a worker, a shipped function gets numba's `NullCache`. Installed libraries keep their caches.

| option | verdict |
|---|---|
| Give code the path of the node's copy | Changes every traceback and breakpoint, and all states of one bundle share that copy. |
| A locator in the node's copy, stamped with the state | numba's index and data files are replaced apart, so two states' workers could mix them. |
| A locator with a folder for each state | Right, but variables and earlier tasks can change a global too, and the folders would need cleaning. |
| **No cache** | Chosen. |

**Cost.** Each worker compiles such a function once, as it does without `cache=True`.

**Tests.** `tests/runtime/test_task_numba.py`. They are skipped without numba, which is not in the test group, as it would hold back numpy's version.
