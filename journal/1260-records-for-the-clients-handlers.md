# A log record lists the handlers that it has met

Subject: Operating and security

**Problem.** A worker printed its records through a stand-in for one of the client's handlers. So a JSON formatter, a queue, an error tracker or a log file on another machine got nothing, and no record had its task's id.

The hard word is *once*. A module that adds a handler as it is imported adds it in the worker too.

| option | verdict |
|---|---|
| A forwarding handler on the worker's root | `basicConfig` and `hasHandlers` take it for a finished set-up, and a logger that does not propagate passes it by. Not built |
| Silence the worker's handlers, and run only the client's | A saved job has no client, and printing may be dropped, so [log files](1011-tasks-append-to-the-clients-log.md) would lose rows. Not built |
| Describe every handler at each launch | Each launch would watch every logger's list. Not built |
| **Hook `Logger.callHandlers`, and send the record with a list of what it has met** | Built. Each entry cancels one of the client's handlers on the same logger, with the same file or class. Loggers' filters go the same way |

A record travels as printing does, so it comes before the result and has the same bounds. It carries its text too, for the node's ring and for a client with no handler.
A plain handler of the terminal keeps its stand-in, as its filters may read the task's context variables.

## Cost

CPU time for each of 5,000 records, in three runs of each release build on a busy host. The builds were timed 25 minutes apart; a development build that alternated with the old one gave much the same.

| client's set-up | task, before | task, after | client, before | client, after |
|---|---|---|---|---|
| none | 14 to 16 µs | 31 to 35 | 8 to 16 | 43 to 53 |
| `basicConfig()` | 15 to 19 | 16 to 20 | 12 to 17 | 11 to 22 |
| that, and a handler of its own | 17 to 18 | 47 to 49 | 15 to 17 | 96 to 108 |

The second row is the commonest, and sends no records: `logging`'s own list of live handlers shows that the stand-in is all there is. The third row is what it would cost otherwise. A task that logs nothing pays nothing.

## Checked

`tests/runtime/test_log_records.py`, and once each with rich, structlog, python-json-logger and a `QueueListener`.
A task that replaces the root's handler by one of another class gets two lines on the terminal: its own handler's, and the client's.
