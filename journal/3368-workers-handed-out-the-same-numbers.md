# Workers handed out the same numbers

Subject: Module state

**Found by** a model, [earlier](1408-a-workers-own-ids-and-folders.md). Each worker counted on from where the client's `itertools.count` stood, so ids collided with no error.

**Fix.** A worker notes where each count among a module's globals and its classes' attributes stands as the imports end. A task that has moved one raises, unless `per_worker` names it. An actor may, as it is the only one of its kind.

**Cost.** A tie-breaker for a heap and a round robin must opt in too, since nothing shows what the number is for. A task of a program with such a count runs a little more Python as it ends. Jobs that 0.7.0 saved go on as they were.

**Left.** A generator, a count deeper in an object, and a plain number whose values only go into a database. The last was not tried.

**Test.** `tests/runtime/test_task_state_counts.py`.
