# What the fixes to module state broke

Subject: Module state

**Found by** a model, trying to break journal entries 355 and 362 to 365 from outside.

| it showed as | cause | fix |
|---|---|---|
| Each new worker emptied the client's report | Early imports followed an `import` in a function that no task calls | Only top-level imports are followed, and never to a module that opens a file to write |
| A sweep that sets a numpy generator's state would use an earlier lazy table (from reading; the script that led there was withdrawn) | The generator counted as a counter, so its process served on | It does not, if the program assigns a `state` |
| A cached set-up never ran in a worker | Its entry, `None`, travelled | `None` and `True` stay at home |
| Cached files refused every launch | Entries had no size limit | A string or bytes of over 64 KiB stays at home |
| A cached helper cost a process for each launch | Each new dict might have been changed | Only in a cache of up to 8 entries |
| A log level refused the database | A class of settings was one statement | Each of its attributes is one |
| A worker died of SIGSEGV beside a cursor that had rows left | `deserialize` freed the pages under it | Its cursors' statements are ended, and the database comes by a backup. The test is "database with an open cursor" |
| A wrapped `print` failed every task; a patch with `wraps` stayed at home | Both went by a name that led to the other | A patch never goes by name, and a worker keeps the original |

**What is left.** Settings that one dict or one constructor reads still count together, so an unrelated variable can refuse a connection. The error names it.

**Tests.** From "cached set-up" to "file of a module that only the client imports", and `test_a_cached_helper_that_fills_needs_no_new_process`, in `tests/runtime/test_task_state_modules.py`.
