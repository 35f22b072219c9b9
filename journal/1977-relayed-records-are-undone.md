# Relayed records are undone

Subject: Code, files and packages

[1971](1971-other-handlers-got-no-records.md) sent a task's records to any handler of the client's that a worker could not make. A model then broke programs that had been right:

- [A relay ignored a task's filter](1978-a-relay-ignored-a-tasks-filter.md).
- [A logged object was finalised in the client](1979-a-logged-object-was-finalised.md).
- [A record's text was made in the client](1980-a-records-text-was-made-in-the-client.md).
- [A large argument lost its record](1981-a-large-argument-lost-its-record.md).
- [A filter had the client's context](1982-a-filter-had-the-clients-context.md).
- [A relay had no stream](1983-a-relay-had-no-stream.md).

It also saw three records vanish that used to be printed: beside a task's own `MemoryHandler`, from a child that outlived its task, and for a handler with the main thread's SQLite connection. They are printed again, in one run each, and have no test.

**The wrong guess** was that a handler needs only the record. Its filters and the arguments need the task, and its `emit` may need a thread of the client's.

| option | verdict |
|---|---|
| Filter and make the text in the worker, and only emit in the client | It leaves those three, and a handler that reads `record.args`. Not built |
| **Print through a plain stand-in, as before** | Done. 1971's bug is open again, and so is part of [1974](1974-a-factory-with-no-pickle-was-dropped.md)'s |

**Left.** By reading, a record whose filter or formatter cannot run in the worker still goes to the client with its arguments, as it did before 1971.

A formatter that read a loop's variable cost 40 workers for 40 launches. That is [1851](1851-a-formatter-kept-its-first-values.md)'s cost, and stays, as its records had stale values before.
