# Tasks append to the client's log files

Subject: Module state

**The problem.** A worker got a printing handler in place of the client's. So `logging.basicConfig(filename=...)` and `if not logger.handlers` took the logger for configured, and the file lacked the tasks' records. A model's [outside check](911-module-state-checked-again.md) found it.

| option | verdict |
|---|---|
| Hide the stand-in, so that the worker's set-up runs | A `basicConfig` that did nothing in the client, as the script's came first, would take effect in workers. Right programs would change in silence. Not built |
| Send records back for the client's handlers | It would serve other machines too. But printing may be dropped, and a saved job has no client. Not built |
| **The stand-in appends to the same file** | Built. The set-up is skipped, as in the plain call, and a script's own log file works too |

The handler's level, filters and formatter travel, or a JSON log would get plain lines and a redacting filter would be passed. If they cannot be loaded, or a filter raises, the record is printed.
The stand-in is silent once the logger has its own handler for that file, as after a set-up with a flag. It opens the file for each record, since the client may rotate it.

Only the root and loggers with a level are described, as before. A launch must watch each such list of handlers, or a task would write to the last job's file. The first build did so on Python 3.14, whose `removeHandler` makes a new list.
On another machine the records still come back as printing.

**Tests.** `test_a_log_file_has_the_tasks_records` and the two after it.
