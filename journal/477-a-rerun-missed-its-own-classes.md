# A rerun missed its own classes in a saved result

Subject: Pickles, errors and a script's values

**Found by** a model, testing from outside. A script submitted keyed jobs, and was run again, as after a crash. The saved results then held look-alikes of its classes:
`status == Status.PAID` was false, a dataclass was unequal, and `except NoRoute` caught nothing. 0.4.0 did the same.

**Cause.** A script's class travels by value, under an id that is new in each process.

| option | outcome |
|---|---|
| Look the name up in `__main__`, as `pickle` does | Not built. Another script's `Quote` would be given this one's fields |
| Make the id from the script's text | Not built. Two runs could then share one copy in a worker, though their enums differ. And any edit would bring the bug back |
| Send a digest of the definition, and let only a client match it | Built, in `_namesakes.py` |

The digest has the names of the class and its bases, their fields, an enum's members, its numbers and strings as they were when it was first sent or looked for, and the methods' code. It leaves out other attributes, since a run changes those, and the reader keeps its own, as it would in the first run.

**The first fix gave wrong answers,** which another model found within twenty minutes. I had taken "its module is `__main__`" to mean "the script's top level defines it". A factory such as `type("Tariff", ...)` or `create_model` gives many classes that
name, in tasks too, and the digest had no data, so a plain `get` swapped one for another. Now only the class that the script has under the name gets a digest, only another run matches it, and it has the constants
(`test_a_class_that_only_shares_a_name_with_the_scripts_stays_itself`).

**Cost.** One digest for each class and process.

**What remains.** A class whose definition has been edited is another class, by design. A result that 0.4.0 saved has no digest. A task that reads another run's result still gets a copy.

**Test.** `test_a_rerun_of_a_script_gets_its_own_classes_from_a_saved_result`.
