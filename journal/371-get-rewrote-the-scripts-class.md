# Reading a value rewrote the script's class

Subject: Pickles, errors and a script's values

**Found by** four models, each testing another part of 0.4.0 from outside. After `get` of a result that held an instance of a script's class, the client's own class had the
pickle's attributes, and methods with a frozen copy of the globals. Order ids went 1, 2, 3, 2. `stop.value` did the same, so looking changed the next job. In a worker an old ref turned a
dry run off, and a setting that was switched back kept its last new value. Each load also ran `__init_subclass__` for a blank class, which took the real one's place in registries.

**Cause.** cloudpickle gives a by-value class an id, so that a process has one class for all its pickles. Every load then sets all its attributes, wherever the class came from.

**Fix.** `_classes.py` reduces these classes itself.

- A class that was defined in this process is never written.
- A copy is set once in each task, by the first pickle that holds it: the function's, then the arguments', then a value's. Attributes that the pickle lacks are deleted.
- A function's pickle is loaded once, so it keeps its classes' attributes, and puts them back when another has been in between.

| option | verdict |
|---|---|
| Never write a known class, in workers too | A class that only arguments hold would keep its first attributes for the worker's life. 0.4.0 had that right. |
| Only the launch writes it | The same, for a class that only a ref's value holds. |
| The arguments win over the function, as before | The methods then have other globals than the function, and what a task caches in the class is wiped by each call. |
| Put the pickle's first attributes back at each switch of function | Two functions in turn would wipe a lazily loaded model each time. So a switch saves what is there. |

**What the bug had hidden.** With `EMPTY = object()` in a class, `result.load is Slot.EMPTY` was true, because the load had replaced `Slot.EMPTY` with the result's copy. Leaving the class
alone would have made that false. So a class's attribute that is a bare object, or holds only constants, loads as the object that the class has, if that holds the same. One that a task has changed is a copy.
A test of ours asserted the bug: that an attribute which a task gave its class appeared in the client.

**Also mended**, as the reducer is now ours:

- Enum members lost what `__init__` set, and aliases were gone. An enum with its own `__new__` could not be rebuilt.
- No dataclass field's default was `MISSING`, which now goes by name.
- An override that equalled its base's value was dropped, and attributes came in alphabetical order.
- `__slots__` had no effect in a task, and nested classes lost their qualified names.
- A `cached_property` could not be pickled on 3.11.

**A regression of the first fix**, which I found by rereading it. A task passes its function on as it came. So when a parent changed a class and gave a child an instance, the function's old class won, where 0.4.0 had the
argument's. Arguments that a task has pickled now come first.

**What is left.** `__init_subclass__` still runs once in each worker, on a class that has no attributes yet. `type` calls it, and the only way round, a stand-in base that is swapped afterwards, changes the layout. [388](388-hooks-that-ran-again.md) found another.

**Cost.** One call of a Python function for each task, and a second if its function holds a class.

**Tests.** The last seven of `tests/runtime/test_script_classes.py`. Six fail on 0.4.0, and one on the first fix.
