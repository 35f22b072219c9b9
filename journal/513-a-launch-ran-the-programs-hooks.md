# A launch ran the program's `__getattr__` and `__class__`

Subject: Module state

**Found by** a model, testing from outside. All four were new in this release.

| it showed as | cause | fix |
|---|---|---|
| A dict that makes its keys on access gained `__qualname__` in the client. One with `__getattr__ = dict.__getitem__` was refused | Each new object was asked for its name, for a message | Only classes and functions are |
| Django's `SimpleLazyObject` was loaded in the client | `isinstance` reads `__class__`, and so does a pickle | Types are compared. A library's proxy that is as its import left it is the worker's own |
| A class with a `__class__` property failed its import in each worker | Setting that attribute met `object`'s descriptor | A name that the metaclass takes is left, as the client cannot have set it either |

**Tests.** From "dict that makes its keys" to "proxy of a library's", in `tests/runtime/test_task_state_objects.py`.
