# State that another thread was using

Subject: Module state

**Found by** a model, testing from outside.

| how it showed | cause | fix |
|---|---|---|
| A task's threads each imported a module of their own, and lost their writes to it | As its import ended, each thread filled every module that was due, so one could be filled twice | A module is left to the thread whose outermost import it is. The others wait for its import's lock |
| A module's `OrderedDict`, dict or weak dict that a client's thread kept busy failed a third of the tasks | A key's `__hash__`, a finaliser or a generator let that thread in as it was listed | It is listed again, up to 20 times |
| Threads that each read a member of the script's enum raised `AttributeError` | Both filled one copy, and removed the same stand-in | The second removal is ignored. A lock would be held while a metaclass imports |

The tester also tried leaving nested imports to their thread. That made the first bug below show more often.

**Open,** in `tests/known_issues/test_known_state.py`:

- A module that another imports is filled only as the outermost import ends, and a second thread can read it before. 0.4.0 has it too. To fill it sooner would repeat the outer import's changes on top of the client's. To hold its lock would hang an import that waits for a thread.
- A busy deque that was made after the import is pickled item by item, and fails tasks, as in 0.4.0. No fix was tried.

**Tests.** `tests/runtime/test_task_threads_state.py`.

**It caused one**, which a model found: a module that calls gevent's `patch_all` was never filled, as its thread's id changed during the import. The system's id is used instead. The test is `test_a_module_that_patches_threading_has_the_clients_state`.
