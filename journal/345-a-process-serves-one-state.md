# A process serves one state

Subject: Module state

**Found by** models, testing 0.4.0 from outside with plain programs: about forty silent wrong answers, most of them from one design.
[That design](123-module-state.md) sent the client's *differences* from its imports, trusting that a worker's imports gave the same. A used worker undid them
for the next state. What could not travel was dropped.

| it showed as | because |
|---|---|
| Cities got each other's prices, with no change in the client | A list made from a set came from the client, and the array made from that list was the worker's |
| `db.use(path)` went on using the first database | A reset to the import's value is no difference, and the undo knew nothing of what tasks had loaded |
| A DELETE of one row removed ten | A SQLAlchemy `Table` had filled its caches, so a copy's `__dict__` was put in the worker's own. Its columns then belonged to the copy |
| A LightGBM task died of SIGSEGV | The same transplant took a native handle, which the copy freed |
| A change landed on another object | A path was followed after a task, or another module's edit, had moved things |
| A dict's entries came back in reverse, or were converted twice | The undo, and writing through the subclass's `__setitem__` |
| A large dict arrived empty | "Changed size during iteration" was taken for a connection |

## The new design

**The state is part of the code.** It is appended to the bundle. A worker already runs one bundle, children already inherit it, nodes fetch it once, saved jobs store it,
and the debugger's keys and preforks cover it. So no message and no stored format changed, and nothing is ever undone. The plan had been a digest in the options and the profile,
with the state in each function's blob as before: more code, and a copy of each table for each function. The runtime's only change is to end idle workers of other code beyond a few.

**Contents travel, not differences.** The worker imports for itself and then overwrites. Paths only decide *which* of its objects stands for which of the client's. As all contents are written,
any one-to-one pairing gives the right answer. That is why the client can know a dict by its address alone, and [keep nothing alive](346-hopstep-kept-the-clients-files-open.md).

**A library's object is never taken apart.** The options:

| option | verdict |
|---|---|
| Fill its `__dict__` too, as for the program's own objects | Libraries keep ids, hashes and handles in there. This is what failed |
| Always a copy | Pickles are not always faithful or even loadable, and the worker's library still holds the original |
| Always the worker's own | The first row of the table above |
| **The worker's own if it pickles to the same, and else a copy** | Chosen. Objects that share parts are decided together |

An ORM's tables would still have become copies beside the worker's own mappers. So all that an unpicklable class attribute holds is *pinned*, and stays the worker's.

**One pickle for each module**, loaded as its import ends. One pickle for all would make every worker import every module that any of the client's tasks can reach, and fail
all tasks on a node that lacks one library. An object that two modules hold belongs to the earlier. A later import of a module that the client has had is undone in what
has been filled, as the client's contents have its effects already.

**Large values that are as imported** (over 8 MiB) go as a digest, and a mismatch raises. Sending them would copy 100 MB for each state, and overflow a saved job. Storing them with `put` would
tie each launch to a ref, and still overflow a saved job. The digest is of a pickle with no memo and with sorted sets, as equal data otherwise pickles differently in two processes.

## Wrong turns

- The worker first compared its own objects when it needed them. pydantic's validator pickles as its schema, a dict that had been filled by then, so it seemed equal while its native half had the
  worker's defaults. The comparison now comes as the import ends.
- The guard around a later import first covered only objects that had a path. A list that the plug-in's own import had made came by value, and got the entry twice.
- A closure inside a library's object was first sent apart from it, as the program's functions are. A `WeakKeyDictionary` then seemed picklable.
- Pickling "a library's global by its name" recursed for ever on the function that looks the name up.

## Cost

On a busy host, with a development build against the release of 0.4.0: a launch and its `get` after a change take 19 ms for 0.6, and 1.2 s for 0.5 beside a changed dict of a million entries.
With no change a launch takes 7 µs for 1.3.

0.4.0's saved jobs keep their state in the function's blob, and `_state.py` is now only the loader for that.

**Tests.** `tests/promises/test_state_programs.py` writes random programs: objects shared between modules, values made at import, resets, a script's class in results, and threads. All 8 of its seeds
fail on 0.4.0. `tests/runtime/test_task_state.py` and `test_task_state_kinds.py` have a case for each find.
