# A `pop` from a library's cache reached no worker

Subject: Code, files and packages

**Found by** a model, as what [1400](1400-a-refreshed-table-stayed-old.md) left. Only tasks had filled a cache of cachetools, and they kept the old rate after the client's `pop(key, None)`.

**Cause.** Its `pop` is Python, and touches no container if the key is absent.

**Fix.** The client wraps `pop` in the class of such a mapping. A call by the program's own code, other than what tasks run, gives later launches new workers. The cache's own evictions do not.

**Left.** `_table = None` where it is `None`, and a `del` behind `if key in table`. No value changes and nothing is called. New workers for every launch of a program that has such a line would load its table for every task, so that was not built.

**Test.** `test_a_pop_from_a_librarys_cache_reaches_tasks`.
