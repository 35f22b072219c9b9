# A record runs in its task for as long as it can, and the client does the rest

Subject: Code, files and packages

**The problem.** A handler that a worker could not make got none of the tasks' records, and a plain one printed them in its place, secrets and all ([1971](1971-other-handlers-got-no-records.md), [2061](2061-withheld-records.md)). Eight rows of the README came from that. Two relays had been built and dropped ([1260](1260-records-for-the-clients-handlers.md), [1977](1977-relayed-records-are-undone.md)).

| option | verdict |
|---|---|
| Send every record to the client's logger, with the task's context variables | A model's prototype was right on its 11 programs, and broke 20 tests. By reading, it also breaks filters that read the task's thread-locals or globals, puts every log file behind the limit on printing, and leaves `hopstep logs` with no text that is known to be filtered. A saved job needs the copies anyway. Not built |
| Send a record only to handlers that have no copy | 1977's. Filters ran in the wrong process, and a filter in the client could not change the record for a later file |
| **Walk the record's steps in the task, and hand it over at the first that the worker cannot do exactly** | Built |

**The rule.** Each of the client's handlers is described, and has one stand-in in a worker. A handler that an import makes there is its twin, and lends its filters. A plain terminal or a near file is written in the task, as the bytes are the same. Any other handler's filters run in the task, and its `emit` in the client. After a step that has gone to the client, all later ones go with it, as it may change the record. A stock handler such as `QueueHandler` changes none, so the walk goes on.

The message is made in the task. The client keeps the arguments only if they give the same message there. So 1977's six programs hold, and a filter that redacts arguments still has them.

**The three records that vanished in 1977.**

| record | what it needed |
|---|---|
| Beside a task's own `MemoryHandler` | A buffer is a twin only if an import made it, or it has the same target |
| From a child that outlived its task | A record names its job, so the node can pass it on with no attempt. A worker that has forked has a thread for its children's records |
| For a handler with the main thread's SQLite connection | A handler of the program's that fails on hopstep's thread gets the record again as the main thread ends a wait. To run it between that thread's bytecodes, as a signal's handler is run, would enter an open transaction. Not built |

**What a node keeps.** The record is a message of its own, which no node stores or logs. `hopstep logs` gets what a plain handler wrote, or else a line with the level and the place. If any handler's filter refused the record, or could not run, a file's text is withheld too.

**What was deleted.** The choice of a handler to print in others' place, the printing of other machines' records beside their file, and the three forms of description, which only stored jobs still have.

**Wrong guesses.**

- I began a walk through filters' code, to find the context variables that they read. It was needless: a module's variables already travel with a launch. Only the script's do not, and those have no pickle, which already says so.
- I meant to tell a lazy set-up's handler from a task's own by the list of set-ups. That list holds only those that matter to variables, tables or levels. Such a handler acts in the worker, as before.
- A getter that notes its loggers' names in a set gives them their first level again. I tried to spare the loggers that the set names, but an `add` to a set is not seen as a set-up at all, and that analysis gets no new shapes. To drop in the client what is below its level would break a task that lowers a level on purpose. The row stays.
- At first every formatter of a handler in the client ran there. A model's 27 further programs then showed that a formatter which a task sets was passed by, and that one missed the task's thread-locals. Such a formatter now runs in the task. The client's handler is given that text only while the record is as it came, since a handler may redact it first.

**Time.** CPU for each of 20,000 records, in one run of a development build on a busy host: 21 µs in the task and 20 in the client for a console, 188 and 1 for a log file, which is opened for each record, and 43 and 77 for a handler of the script's. The release before was not timed beside it.

**Cost.** A job with no client loses a record whose handler has no copy, where it used to be printed in the node's log. That is 2061's trade, taken the other way. A subclass that prints and has no attributes of its own is copied, which covers 2061's colour and `tqdm` handlers.

**Left.** A saved job with no client still loses records behind one of the script's context variables. Their values would have to be in the settings, and so start workers for each job. A step that follows a handler of the program's own class runs in the client, and does not see the task's thread-locals.

**Tests.** `tests/runtime/test_task_state_log_records.py`. Model-written programs with rich, python-json-logger, loguru's interception, structlog, Django, Flask and `dictConfig` each printed what plain calls do, once, as plain and as saved jobs.
