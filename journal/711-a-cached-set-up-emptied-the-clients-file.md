# A cached set-up emptied the client's file

Subject: Code, files and packages

**Found by** a model, [testing from outside](580-a-flagged-set-up-emptied-the-log.md). A cached function wrote a report's header with `"w"`, and the client added rows. The first task on its machine emptied the file.

**Cause.** A set-up that calls a library runs again in each worker, as the file may be a download that each node needs.

**Fix.** If all that a module's set-up does is to write one file at a plain path, the worker decides. It takes the set-up as done if that path is the client's file there, by host name, path and inode, and is not empty. So another machine, or a path with the pid in it, still gets its own file.

| option | verdict |
|---|---|
| Skip every set-up that opens a file with `"w"` | Other machines lack the file, and what else it did to a library is lost |
| Run it with a scratch file for the client's, as imports are | The call is the task's, at any time, and the client has closed the file, so nothing lists it |
| Raise | It refuses downloads, which are right today |

**What is left.** A set-up with any other statement, with parameters, or in the script. It is in `tests/known_issues/test_known_set_ups.py`.

**Tests.** "cache of a new file", "of a new path" and "of a file for each process", in `tests/runtime/test_task_state_set_ups.py`.

**It caused one**, which a model found: a `random.seed` inside the `with` was skipped too. Each statement there must now name a local. The test is "cache of a new file and a filter".
