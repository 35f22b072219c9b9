# A flagged set-up emptied the client's log

Subject: Code, files and packages

**Found by** a model, [testing from outside](475-what-the-last-repairs-of-module-state-broke.md). 0.4.0 does not have it. `if not _ready: basicConfig(filemode="w")` ran again in the worker. So did one that read the client's file, variable or arguments, and it failed.

**Cause.** [A flag stays at home](519-set-ups-that-a-worker-skipped.md) if its function sets a library up, and logging counted. A table that a helper filled through its parameter was not seen to change.

**Fix.** The flag travels, as in 0.4.0, if logging's handlers and levels are all that it sets up, as those [travel as settings](../docs/code.md#settings). It also does if the function opens a file with `"w"` or removes a folder, or sets logging up while the client has a handler with that mode. A cached set-up of only such a log is not run again either. A global that is passed to a helper, or given a local name, is followed.

| option | verdict |
|---|---|
| Undo 72bd9f38 | Threads and other libraries' set-ups would be skipped again |
| Run it again if its handlers only append | It fails where the node lacks the log's folder, and it undoes a level that the client set later |
| Skip any cached set-up that opens a file with `"w"` | That is also how each node gets its copy of a download. It still empties the file, and is listed |

**Cost.** As in 0.4.0, a task's records come back as printing, and not through the file or the formatter that such a set-up gave the client.

**Tests.** "flag beside" and "cache of a new log", in `tests/runtime/test_task_state_set_ups.py`.

**What a model then found.** An audit log that such a set-up opens to append lacks tasks' records, and a set-up that opens `os.devnull` with `"w"` is skipped. Both are as in 0.4.0, where the rule before lost data that 0.4.0 kept. So the fix stands, and they are listed.
