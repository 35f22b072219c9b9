# Functions that pickled alike shared their tasks' changes

Subject: Pickles, errors and a script's values

**Found by** a model, with random programs. Two closures from one factory, each with an empty list, counted 1 and 2. So did one function after `SEEN = []`.

**Cause.** A worker loads each distinct pickle once, and keeps it with what its tasks have changed.

**Fix.** A client adds numbers after the pickle's end: one for each function in it that has something of its own to change, and a new one whenever a remote function is pickled again after an assignment. At first any new pickle got one, but Python 3.14 adds names to a class as it is pickled, which lost what tasks had cached there.

| option | verdict |
|---|---|
| Load the function for each task | A script's lazily loaded model would be loaded for each task. |
| A new number for every pickle | `submit(f)` or `remote(f)` in a loop would store and load `f` each time. |
| A number in the call, not in the pickle | It saves the upload, but changes the stored form of a job. |
| Number by closure cell | A cell takes no weak reference, and its address is used again at once. |

**What is left.** A pickle of over 1 MiB gets no number: a loop that makes a closure over one large table would otherwise have nodes keep a copy for each launch. Nor does a task's, as its retry must make the same calls.

**Test.** `test_a_function_that_pickles_as_an_earlier_one_did_has_none_of_its_tasks_changes`.
