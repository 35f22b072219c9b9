# A function that a task defined kept its first values

Subject: Pickles, errors and a script's values

**Found by** a model, comparing programs with their plain calls on 0.4.0. A task launched its own nested function in a loop, over a local that changed. Every child had the first value: 20.0 for 7.75.
The same code was right in a client, so moving a driver into `submit` changed its answer.

**Cause.** A function is pickled once, and again when its watch shows a change. Workers took no watch.

**Fix.** A function that is pickled in a worker is watched as in a client. The watch is now taken before the pickle, so that another thread's change in between is not taken as sent.

**Not changed.** A function that *came* to the worker is passed on as it came, whatever the task has done to the script's globals. Pickling it again would send each worker's caches, and fail on a connection that a task had opened.

**Cost.** A launch of a task's own function checks what that holds, as a client's does.

**Test.** `test_a_function_that_a_task_defines_sees_each_change_of_its_variables`.
