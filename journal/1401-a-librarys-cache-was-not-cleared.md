# Clearing a library's cache reached no worker

Subject: Module state

**Found by** a model that tested the client from outside. The client called `cache_clear()` on a function under `cachetools.cached` or `ttl_cache`, and tasks went on with the old rates.

**Cause.** The client [hears `clear`](502-clearing-an-empty-container.md) only on containers in a task's reach. A library's object is watched whole, so the dict inside it was not among them.

**Fix.** The built-in containers up to three attributes below a library's object are heard too. A library also clears its own containers as it works, so such a clear counts only under a function with `clear` in its name, which code that no task runs has called.

**Limit.** A library whose `clear` pops items one by one does nothing if the client's cache is empty. If it is full, [the value shows it](1400-a-refreshed-table-stayed-old.md).

**Tests.** The cases for cachetools in `tests/runtime/test_task_state_reloads.py`.
