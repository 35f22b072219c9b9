# A result's method and its reader filled two lists

Subject: Pickles, errors and a script's values

**Found by** a model, as what [387](387-two-copies-of-the-scripts-globals.md) left. `order.book()` appended to a global list, and the task that called it found the list empty, as the order was another task's result.

**Cause.** A result's functions have their own globals, as its task may have changed them on purpose.

**Fix.** A container that came to that task empty, and is still empty, has nothing of that task's. The result's functions then take the reader's.

| option | verdict |
|---|---|
| Share all the globals | A model that a task has fitted into a global would be replaced by the reader's `None`. |
| Share them if the task has changed none | That needs a watch on every global of every task, from its load. One filled cache would then split them all. |
| Share one whose contents are equal | A reader's copy has what earlier tasks in its worker left, so the answer would depend on the worker. |

**What is left.** A global that either side assigns, and a container that had something in it. A function has one dict of globals, so a name cannot be shared without the rest.

**Test.** `test_a_task_and_the_method_of_anothers_result_fill_one_container`.
