# Changes that the watch missed

Subject: Module state

**Found by** models, testing 0.4.0 from outside. In each, later tasks got an old value.

| change | cause | fix |
|---|---|---|
| One that a thread made while another launched | Digests were taken again after pickling, as that fills caches | They are taken only before. At worst the next launch pickles the same again |
| pydantic's validated assignment, `__class__ =` | The watch held the `__dict__`, not the object | It asks the object for its dict and its class |
| A script's global that is defined after a first launch | Only names that existed were watched | Absent names are too |
| A subclass of `deque` | The test was for the exact class | Any class whose native bases are unknown gets a digest |
| A read-only array, an array's shape, the numbers in an array of objects | The digest skipped them | It has them |
| A module's `decimal.Context` | All that `decimal` could hash counted as constant | Only what has a hash of its value does |
| A module put in `sys.modules` in another's place | Modules were noticed by their count | Each pickled function's module is checked |

**Cost.** A read-only array is now read at each launch, as any other is.

**Tests.** In `tests/runtime/test_task_state_kinds.py`: "pydantic", "global that is defined late" and "library objects changed in place"; and `tests/promises/test_state_programs.py`.
