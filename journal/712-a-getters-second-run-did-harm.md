# A getter's second run dropped a table

Subject: Module state

**Found by** models, testing [the run that sets a getter's library up in a worker](588-a-getters-thread-and-set-up.md).

| how it showed | fix |
|---|---|
| It dropped the client's SQLite rows, or removed its file, though no task called it | It does not run if a statement calls `execute`, `unlink`, `os.remove` or the like |
| It changed another getter's value twice | Nor if it assigns or appends to a cached function's value |
| `csv.register_dialect` and `sqlite3.register_adapter` were missed | A native function whose name begins with `register_` counts as a set-up |
| A task waited for ever for a getter's thread, as `os.path.join` passed for its `join` | A path's `join`, and a constant's, do not count |

| option | verdict |
|---|---|
| Undo the run | Drafted. Every getter that configures a library, as a `get_logger` does, would be wrong in silence, and 0.4.0 runs those |
| Run it only if each statement is known to be harmless | It loses the set-up beside any `close` or `mkdir` |
| Count only a `join` with no argument | Drafted. `thread.join(5)` would pass for a running thread, and the client's changes to the value would be lost |

**What is left.** Any other effect outside the process, such as a command, happens again in each worker: "getter repeats its command", in `tests/known_issues/test_known_set_ups.py`.

**Tests.** "getter that" and "beside a joined path", in `tests/runtime/test_task_state_set_ups.py`.

**A model then found three more.** A `SELECT` stopped the set-up, so a literal query is now exempt. `open(path, mode="a")` was missed, and doubled a row. Both have tests. A getter that starts an unrelated thread is run again without the client's changes, now also beside `os.path.join`. That is listed, as the other guess hangs a task.

**The rules for native functions and for `join` were undone, and those two bugs are open.** A model showed that a CSV loader with `register_dialect` ran again, and renamed files that it had not read. That was silent, where a missing dialect raises. The rule for `join` lost the client's changes beside an unrelated thread. Both cases are in `tests/known_issues/test_known_set_ups.py`.
The rule for `execute` stays, as without it a worker drops the client's table. A getter that edits a copy of another's value, under the same local name, misses its set-up.
