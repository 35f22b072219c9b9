# A task and its argument had two copies of the script's globals

Subject: Pickles, errors and a script's values

**Found by** a model, while mending [pools](376-pools-in-a-task.md), which had the same fault. A task called `order.book()`, which appends to a global list, and then found that list empty. A global that the task set was not seen by a callback that it was given.

**Cause.** Functions share their globals only within one pickle, and a function and its arguments are two.

**Fix.** The script's functions in a client's arguments and `put`s are made with the globals of the task's function. A name that the function has keeps its value, as the function's may be a module's own object.
The other names are lent by the first pickle of each task that has them, and [386](386-a-class-in-an-older-ref.md) sees that this is the launch's value.

It is not done where the copies may rightly differ:

| where | why |
|---|---|
| A task's result | A task may return a closure over a global that it set, such as a fitted model. The reader's value for that name is the client's old one. |
| Arguments that a task gives its child | They have the parent's changes, and the function is passed on without them. |
| The function of a `shares_process` task | A neighbour's loan would change a waiting task's globals. Its arguments and values still share theirs. |

**Two mistakes in the first draft,** both found by reading it.

- It took the loans back before the next task. A callback that a task had kept then raised `NameError`. They now stay until they are lent again.
- It broke `self.price is MISSING`. The method now had the function's `MISSING`, and the instance the arguments'. So a bare `object()` that is a global goes by its name, and is one object in each process. That also mends `argument is MISSING` in the task's own code, which had never held.

**It caused two bugs,** which a model found in testing the change.

- A task opened the script's lazy connection and returned its argument, whose methods now had that connection. If a pickle of a task's fails, it is tried once more, and a global that cannot travel goes as it came. A model that is loaded lazily can travel, and so goes with each such result.
- All the objects that one name had held in turn became one. Each now has a serial number too.

**Tests.** `tests/runtime/test_script_definitions.py`. The table's first row has a test that is expected to fail.
