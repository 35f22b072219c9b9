# A cached function's entries stayed at home

Subject: Module state

**Found by** a model, in 0.4.0. An entry that the client had computed under an earlier rate, or had changed since, was computed afresh in the task.

**Fix.** A cache of up to 256 entries is read through the collector, and those that are data travel. A new entry that cannot change makes no new state, as the worker would compute the same. A clear, or a changeable entry, does.
Watching every entry would cost a process for each launch of a client that uses a cached helper. Sending models or generated classes could fail where computing them works.

**What is left.** Larger caches, and entries that are libraries' objects, are each worker's own.

**Test.** "with parameters", in `tests/runtime/test_task_state_modules.py`.
