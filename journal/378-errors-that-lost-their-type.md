# Errors lost their type, their attributes or their text

Subject: Pickles, errors and a script's values

**Found by** three models, testing 0.4.0 from outside. All are in how an exception is taken apart and made again.

| what showed | cause | fix |
|---|---|---|
| pydantic's `ValidationError` came as a plain `TaskError`, which `except ValueError` misses | A native class can be made only by its own constructor | The subclass that is also a `TaskError` is made by the class's own pickle. One that can have no subclass is raised as itself, with the traceback as a note |
| A group came as a plain `TaskError`, or a member read "order order 7 is late is late" | Members were left to pickle, which calls the constructor with the message | Each member goes as a lone error does. An exception inside any value had the same fault, and is now made without its constructor |
| Attributes and notes on a `JSONDecodeError` were gone | Its own `__reduce__` leaves them out | They are set afterwards |
| What a task added to its child's error before `raise` was gone | The original was sent, and the task had changed the copy | The copy's attributes go to the original |
| `__cause__` was lost, and an error's own `cause` overwritten | | Up to eight causes travel, in a flat list. Nested, each link's three pickles would have tripled the size |
| hopstep's subclass took the class's place in a registry | Making it ran `__init_subclass__` | A first base swallows that call |

**A wrong guess.** I took `ValidationError` to be final, as the first report said. It can be subclassed; it was our way round its constructor that failed.

**A slip.** The subclass of a built-in error has `builtins` as its module, so it passed for its own built-in base, and recursed.

**Tests.** The last six of `tests/runtime/test_task_errors.py`.
