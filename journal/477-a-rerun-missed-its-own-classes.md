# A rerun missed its own classes in a saved result

**Found by** a model, testing from outside. A script submitted keyed jobs, and was run again, as after a crash. The saved results then held look-alikes of its classes:
`status == Status.PAID` was false, a dataclass was unequal, and `except NoRoute` caught nothing. 0.4.0 did the same.

**Cause.** A script's class travels by value, under an id that is new in each process.

| option | outcome |
|---|---|
| Look the name up in `__main__`, as `pickle` does | Not built. Another script's `Quote` would be given this one's fields |
| Make the id from the script's text | Not built. Two runs could then share one copy in a worker, though their enums differ. And any edit would bring the bug back |
| Send a digest of the definition, and let only a client match it | Built, in `_namesakes.py` |

The digest has the names of the class and its bases, their fields, an enum's members and the methods' code. It leaves out other attributes, since a run changes those, and the reader keeps its own, as it would in the first run.

**Cost.** One digest for each class and process.

**What remains.** A class whose definition has been edited is another class, by design. A result that 0.4.0 saved has no digest. A task that reads another run's result still gets a copy.

**Test.** `test_a_rerun_of_a_script_gets_its_own_classes_from_a_saved_result`.
