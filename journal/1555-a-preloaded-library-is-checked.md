# A preloaded library must be what the task's own import would give

Subject: Code, files and packages

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). A program was right on its first run and wrong on later ones. Its library used the node's module in place of the client's, or missed a file in `working_dir`, or a setting that came before its import.

**Cause.** A fork server imports with nothing of any client's. Only variables were checked.

| option | verdict |
|---|---|
| Bar more texts, as `patch_all(` is | Each way to set something needs another. Not built |
| A server for each version of the code | Every edit would pay for all imports. Not built |
| **The server notes what its imports went by, and the worker compares** | Built |

The server notes the top-level names that were looked for, what was looked for in the working folder, and the addresses of each module's globals. A worker compares before and after it loads its first task. If one differs it gives way, as [for a variable](1070-preloading-under-variables.md), and that version's workers come from a plain server.

To count every assigned global would cost `stripe.api_key = key` its warm start. So one counts only if the text of a module that was imported later has both its name and its module's.

**Cost.** Code that does not fit imports all its libraries in each worker, and its own modules run once more. A new worker with pandas, SQLAlchemy, pydantic and requests took a median of 108 ms, for 102, in 30 starts of a development build on a busy machine.

**Left.** A change inside a library's container, the order of two plugins, a pid inside an object, and a module that a worker loads after its first task.

**Tests.** `tests/runtime/test_preloads_fit.py`, and `test_what_no_import_went_by_leaves_a_library_preloaded`.
