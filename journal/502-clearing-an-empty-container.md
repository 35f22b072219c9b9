# Clearing an empty container never arrived

Subject: Module state

**Found by** a model ([347](347-a-reset-to-an-equal-value.md)). A program wrote a new file of rates, called `rate.cache_clear()`, and launched again. Only tasks had filled that cache, so nothing changed in the client, and they went on with the old rates.
So with `SEEN.clear()`.

**Fix.** Once a client has a state, the native `clear` of `dict`, `list`, `set`, `deque` and `OrderedDict`, and `cache_clear`, note a call on an object in that state. The next launch then gets new processes.
Each method's descriptor is pointed at a copy of its definition, so it stays the same object.

| option | verdict |
|---|---|
| Clear, before each task, whatever the program's text clears | A worker's buffer would lose its tasks' rows, as the exit handler clears it too |
| A Python function in each class's dict | Slower, and `inspect` and pickle would see it |
| Count every thread's calls | A writer that clears its empty buffer at each tick would restart the workers as often. Only threads that launch count |

**Cost.** A client that clears a module's container between launches pays a new process for each.

**It caused a bug,** which a model found in testing it. A `validate` that begins with `ERRORS.clear()`, called by both the client and its tasks, took each task from 0.4 to 21 ms. A clear in code that tasks run no longer counts.

**What has no fix.** `_table = None`, where it is `None`: Python tells no watcher, and only tracing every line of the client would see it.

**Tests.** `tests/runtime/test_task_state_resets.py`. Eight of its first nine cases fail on 0.4.0.
