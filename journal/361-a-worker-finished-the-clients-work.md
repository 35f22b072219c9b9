# A worker finished the client's work

Subject: Module state

**Found by** a model, testing the new state from outside. A worker's `__del__` removed the client's scratch folder. Each worker's exit handler wrote the client's buffered rows again, and so did its writer thread, whose `join` then hung.

**Cause.** Workers [end as a script does](121-how-a-task-ends.md), and by then hold the client's contents.

**Fix.** Before its exit handlers, a worker takes back:

- each temporary path that its own import made, and the import's plain values in an object that has a finaliser;
- the client's items in a buffer, which is a container that some function reads and then empties, appends to a file, or removes from the disk.

A copy of the client's object is finalised only if a task has changed it. A queue that tasks only feed, and a module's thread serves, is the worker's own.

| option | verdict |
|---|---|
| Run no handlers, as a fork does | Tasks' buffered rows are lost |
| Put back all that the import made | The last flush would go to the default file, with `DRY_RUN` off |
| Drop the client's items from every list | A writer's list of columns or sinks would be empty |

**What is left.** A task that flushes a buffer while it runs writes the client's rows, as the plain call would, and the client still has them.

**Tests.** `test_a_worker_leaves_the_clients_folder`, `test_a_worker_writes_only_its_tasks_rows_at_its_exit` and "queue of a writer's thread", in `tests/runtime/test_task_state_modules.py`.

**It caused two bugs,** which a model found in reading it again. `test_a_worker_saves_a_whole_table_where_the_client_would` has both.

- Any list that tasks append to was a buffer, so a handler that saves a whole table saved only the tasks' rows.
- Any path that differed was taken back, so `abspath("rows.txt")` was written in the node's folder.
