# What no effect tells apart

Subject: Code, files and packages

Each of these stays open. For each there are two programs whose workers make the same calls on the same data, and whose right results differ. So no guard on effects can serve both. All are model-written.

| open bug | the program that it harms | the program that a guard would harm |
|---|---|---|
| A handler with new rows also puts an old one back in a database | The client sets a row from A to B. The handler saves its whole table, with A | The client sets `done` to `running`. The handler sets `done` for its finished task. [1560](1560-exit-handlers-put-old-rows-back.md) built the guard, and lost such rows |
| A handler with new rows compares the file, and moves the client's version aside | `if load() != ROWS: dump(ROWS)` | `dump(total(load()) + mine)`. Both read the file and write other bytes. Either version is kept, so only its place is wrong |
| A set-up appends again in each worker | A cached `begin()` that appends a header | A `flush()` that tests and resets its buffer, and appends an equal row. To skip it loses the row. To refuse it fails each set-up that logs "connected" |
| A changed copy's `__del__` releases the client's lease | A task counts its rows in the lease's object | A task adds rows to an export, whose `__del__` sends them. `test_a_worker_finalises_only_the_copies_that_a_task_has_changed` needs that. To a server, both are one call |

Only the first had a guard built. The rest is reasoned. Each needs the program's word: `share`, a handler in the script, or a lease's name in place of its object.
