# A worker's copy of an object removed the client's file

Subject: Pickles, errors and a script's values

**Found by** a model, trying ordinary programs on 0.5.0. A script's global removes its file in `__del__`. A task read that global, and the worker [finalised](373-writers-at-a-workers-end.md) its copy as it ended, while the client still used the file. In 0.4.0 an argument's copy did the same as its task ended.

**Fix.** A worker notes what each copy of a client's object holds as it arrives, if the program's own class has a `__del__`. That is skipped while the copy still holds the same. One that a task has changed, such as a writer with new rows, is finalised.
A class with `__reduce__` or `__setstate__` is left alone, as its copy may have opened something of its own.

| option | verdict |
|---|---|
| Keep the copies alive, as module state's are | Each task brings new ones. |
| Give an unused copy a class with no `__del__` | It cannot be told when a task has done with it. |

So the class's `__del__` is wrapped in the worker, and copies are known by their ids.

**What is left.** A changed copy's `__del__` does all its work, and so can still remove the client's file. A copy that the client gets back is finalised there.

**Test.** `test_a_worker_finalises_only_the_copies_that_a_task_has_changed`.
