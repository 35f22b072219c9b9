# A set-up that overwrites rows, and records that the script kept from a log

Subject: Code, files and packages

[1091](1091-state-checked-a-third-time.md) left both open. The first lost rows. The second was a leak that came with tasks' appending to the client's log files.

## Rows

The check knew `INSERT INTO`, `DELETE`, `DROP` and `TRUNCATE`, and let any `ON CONFLICT` pass. `INSERT OR REPLACE` was only one of the statements that it missed.
`REPLACE`, `UPDATE`, `MERGE`, an upsert and a statement behind a `WITH` can lose the same row.

| option | outcome |
|---|---|
| Raise only if a row would differ | It needs the rows from before, in each driver, and races with the client's next write |
| Skip the statement | It guesses that the set-up does not need its effect |
| **Raise for any statement that can change a row that is there** | Chosen. `OR IGNORE`, `DO NOTHING`, `NOT EXISTS` and MySQL's `id = id` pass |

A trigger's body is only stored, and often holds an `UPDATE`, so it is left out.
The price was that a set-up which writes the same version row each time raised. [1372](1372-an-imports-sql-emptied-a-table.md) reverses the list, and lets that pass in SQLite.

## Records

A file's handler travelled, and most of what stood before it did not. Now, while the client has a handler that prints or writes a file:

- Every logger's `propagate`, `disabled` and filters travel.
- Each launch watches all loggers and handlers, their lists of filters, and the table of loggers. A program with no such handler pays nothing for that.
- A record whose filter cannot be pickled, or raises in the worker, is printed and reaches no file. 0.5.0 printed it too.

A filter that an import adds would run twice, once as the import's and once as the client's copy, and one that puts a prefix on a message shows that.
To skip the copy whenever the worker has a filter of that class would drop the script's second `Redact("pin")`. To skip it only if the two pickle alike ran a filter with a counter twice, as a model's test found. So they are paired by class, in order.

A handler that an import makes is made again in the worker, and lacked the filter, level and format that the script had given the client's. It now gets those as the import ends. To wait for its first record undid a task's own changes. The filters of a handler that prints travel too.

**Tests.** `tests/runtime/test_task_state_logs.py` and `test_task_state_tables.py`.

**Open.** A launch does not look inside a filter. One that counts its records would otherwise make a new state, and a new worker, for each launch.
