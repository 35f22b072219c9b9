# An object lived until the next launch

Subject: Module state

**Found by** a model, in 0.4.0. After `module.MODEL = None`, the object's `__del__` did not run, and its memory stayed taken, even after `gc.collect()`.

**Cause.** The watch on a state holds what it compares by address, or another object could take that address.

**Fix, in part.** A full collection drops a state in which a module's global has been given another object. So `gc.collect()` ends the object, as do Python's own full collections.

| option, for ending it at once | verdict |
|---|---|
| Weak references | The lists and dicts that lead to the object cannot have one, and they hold it |
| Give up the watch's counts, and learn of the end from a callback | A check that is under way on another thread would read freed memory |
| Keep no watch if something in reach has a finaliser | A module with an open log file would be pickled whole at each launch |
| A dict watcher | Python 3.11 has none, and it is called before the change, where no finaliser may run |

These four were reasoned, not built.

**Tests.** "object that is let go of and collected", in `tests/runtime/test_task_state_modules.py`. "object that a launch could reach" is still expected to fail.
