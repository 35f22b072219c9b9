# A shared task got a neighbour's settings

Subject: Workers and their processes

**Found by** a model tester, with `shares_process=True` and tasks that changed nothing. The client set a context variable for each launch, and 11 of 16 children billed another customer. The client changed a script class's attribute between launches, and prices came out as 10 20 60 60 60.

**Cause.** Both travel with the launch, and were put in place once for the process. A child was given whichever state had been put in place last. A task whose state was in place already skipped it, though on another thread, where the variable was unset. A class has one copy in a process, which each new task fills.

**Fix.** A shared worker remembers each attempt's state for its children, and sets the context variables on each task's thread. Counts are not set again, as neighbours have moved them on. A task notes its script's classes before it waits, and puts back those that another pickle has filled meanwhile. Only a shared worker that has such classes pays for that.

**Not chosen.** A descriptor for each attribute that differs would also serve awaits, but every reader of `vars(cls)` would meet it. A copy of the class for each launch breaks `isinstance`.

**Left.** The classes are put back after `get`, `wait`, an awaited ref and a future's `result()`. A task that runs on while it holds an unfinished future has freed its slot, so a neighbour can begin beside it, and the two still have one class.

**Test.** `tests/runtime/test_task_contexts.py`.
