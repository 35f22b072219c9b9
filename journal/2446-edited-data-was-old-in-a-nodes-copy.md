# Data that was edited after `init` was old in a node's copy

Subject: Code, files and packages

**Found by** models ([1881](1881-shipped-data-went-with-its-folder.md), [2050](2050-known-losses-that-had-no-test.md)). A table in a folder of `py_modules` was edited, and only tasks on the client's machine saw that. A database there lacked the client's rows. Those were listed apart, but both had the file as it was at `init`.

| option | verdict |
|---|---|
| `stat` every shipped file at each launch | A thousand files would cost a thousand system calls. Not built |
| Watch what the program opens to write | It misses editors, and a connection that was opened before `init`. Not built |
| Ship again after every edit | A log or a database in the package would cost a bundle and new workers at each launch. Not built |
| Turn an edited file into a link to the client's | A settings module that opens its log there would fail every task. Not built |
| **Ask `inotify` at each launch. Ship a file again three times, and then refuse to read it** | Built |

The kernel queues an event before the write returns, so no launch is stale. A launch makes one more system call, and only if `py_modules` has data. A write that leaves the same bytes changes nothing.

A file is also given up if the data has grown by 1 MiB in all, or if SQLite's log beside it is not empty. A task that opens such a file to read it gets `StateError`. An import may still read it, as the client's import did, but not as a database.

**Left.** A file that is made after `init` is not shipped, and an edit is missed where the kernel has no watch to give or the folder is on a network's disk. What native code or a subprocess reads is not refused.

**What native code writes to the copy is still not seen,** and nothing was built for it. A worker could ask `inotify` as each task ends, but an event names no process, and workers share the copy. One would raise for another's scratch file. A copy for each worker would cost each new worker a link for every file, and every task on another machine a system call.

**Tests.** The last three of `tests/runtime/test_task_places.py`.
