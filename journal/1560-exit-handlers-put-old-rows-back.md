# A worker's exit handler put old rows back in a database

Subject: Code, files and packages

**Found by** a model, as what [1370](1370-a-workers-exit-overwrote-the-clients-file.md) left. The client saved a position of 50, and a worker's handler then saved the 0 that it had loaded.

**Cause.** Once tasks had changed any of their modules' data, even a memo, the handler's statements ran unchecked.

| option | verdict |
|---|---|
| Refuse more statements | Each earlier try lost tasks' rows, and an interrupt undoes the whole transaction |
| Repair the table after the handlers | It races with the client's own handler, and would bring back rows that this removed. Not built |
| **Remember the rows, and pass over single ones** | Built, and taken out again |

A worker keeps a hash of each row that it first finds. As it ends, temporary triggers ignore a change that sets another's row back to one of those, or brings a removed one back. A `DELETE` with no `WHERE` leaves the rows that the worker never saw, so a handler that saves a table whole now merges.

Only a stale write is meant, so much is let through: a `DELETE` with a `WHERE`, which may acknowledge a task's work; a value that is computed from the old one; and any table that this worker's tasks have written, that the handler has read again, or that has a trigger. A table with generated ids and no other key is still emptied, as each worker's save would double its rows.

Six ordinary programs were tried, among them a count of users, a migration and SQLAlchemy's pool. All gave the plain calls' rows, and one of them had lost rows before.

**That attempt failed, and the bug is open.** A second model lost rows with it in minutes, with no other writer at all. A handler that deleted a region's rows and replaced them lost every unchanged one, and `SET best = 0` followed by `SET best = 1 WHERE ...` left no best.
The triggers took the handler's own changes for another's. That could be patched, but one case cannot: the client sets `running`, and the handler sets `done`, which the row was at first. By values alone that is a stale write.
The old bug needs a second writer, so it was the lesser.

**Test.** `test_a_handler_saves_its_tasks_rows_and_puts_no_old_one_back`, of which the stale cases are expected to fail.
