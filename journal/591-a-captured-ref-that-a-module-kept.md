# A captured ref that a module kept was lost

Subject: Refs and large values

**Found by** a model, testing 0.4.0 from outside. A task stored a ref from its closure in a module. The next task's `get` of it was ended as if its worker had died, though the client held the ref.

**Cause.** A captured ref had no grant. Each call held it, and nothing did between calls.

**Fix.** As a function is loaded, the worker finds every object on a way from it to a captured ref. It reads their reference counts before and after each call. If any has changed, something has kept the ref, its container or a closure over it,
and the process takes a grant, which lasts as long as the Python object. Refs in the result are discounted, and young garbage is collected before a change is believed. A ref that the walk cannot find, as in a class, gets its grant at once.

| other option | verdict |
|---|---|
| Always take a grant | A worker keeps up to 4,096 functions loaded, so a loop of closures over large values would free none. |
| Take one, and unload such functions when idle | Each would lose what its globals have cached. |
| Borrow it again from the client when it is next read | Fails once the client has dropped it, where plain calls would work. |

A false alarm, as from a neighbour in a shared process, only keeps the value until the function is unloaded.

**Cost.** One walk of such a function's objects as it is loaded, and two reads of a few counts for each call. Functions with no captured ref pay nothing.

**Tests.** Those with `captured` in their names, in `tests/runtime/test_task_kept_refs.py`.
