# A module kept a cancelled load

Subject: Workers and their processes

**Found by** a model's reading, and [left open](2540-a-task-gets-only-values-from-another.md). A module kept an asyncio task as its cached load. That was cancelled as the task which made it ended, and later tasks got `CancelledError`.

**Fix.** A worker that has cancelled an asyncio task looks for it in the program's globals, containers and objects. If it is there, the worker takes no more tasks, so the next one finds a fresh module.

**Not chosen.** To leave it running would let it launch and print as a later task. To ask only whether anything holds it would end a worker for each traceback, and for each library's session that restarts its own task.

**Cost.** Only a task that leaves asyncio tasks unfinished pays for the search, of at most 20,000 objects. A program that keeps such a task in a module now needs a process for each of its tasks.

**Left.** One that only a library's object holds is not found. A worker with `shares_process` does not leave.

**Test.** `test_a_later_task_never_awaits_a_load_that_anothers_end_has_cancelled`. An older test kept its leftover tasks in a module to see that they were cancelled, and so got a new worker each time. It now notes that from a callback.
