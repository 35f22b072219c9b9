# Errors that nobody reads, and errors that climb far

Subject: Pickles, errors and a script's values

## Unread errors

A task that was launched and forgotten could fail without a word. Ray prints such an error when its ref is dropped.

The owner notes each error in a table beside its objects, strikes it out when the outcome is handed to anyone, and reports it when the last
ref goes. The table is nearly always empty, so a value's path pays two tests of that. A flag on every object was the other choice, but a
report also needs the job, to find the client, and the owner's record of the task is gone by then.

A failed argument counts as read by the task that takes it, or a chain of ten would report one error ten times. An error that `get([a, b])`
did not raise, because another came first, is reported: nobody has seen it. Sending the value to another machine counts as a read, so an
error that is fetched there only by `wait` goes unreported.

## Errors that end a loop

`list(map(get, refs))` stopped at a task's `StopIteration` and returned a short list. It is now raised as a plain `TaskError`, as are
`StopAsyncIteration` and `asyncio.CancelledError`, which end their readers as silently. The plain call would raise the type itself, but at a
place that its caller can see.

## Depth

Each task formatted the error that it had read, whose text held all the tracebacks below, line by line.

| 0.3.0, release build | a value climbs | an error climbs | its text |
|---|---|---|---|
| 1,000 levels | 0.85 s, 92 MiB | 3.3 s, 197 MiB | 228 KB |
| 3,000 levels | 2.3 s, 141 MiB | 20.8 s, 785 MiB | 684 KB |

The first fix cut the text to 32 KiB in the middle. It was linear, but lost the origin when each level wrapped the error with `raise ... from`,
as Python prints a cause before its effect, which buried the origin in the middle. A test found that. Now a task formats only its own frames,
and appends the text from below unread, so the origin is always last.

| now, development build, `shares_process=True` | a value climbs | an error climbs |
|---|---|---|
| 1,000 levels | 1.0 s, 121 MiB | 1.7 s, 181 MiB |
| 3,000 levels | 3.1 s, 181 MiB | 5.1 s, 270 MiB |
| 9,000 levels | 9.9 s, 359 MiB | 17.0 s, 450 MiB |

These are single runs on one busy host, with the descent included. The first table has wall time and the second the cluster's CPU time, as
the host's load had tripled wall times in another run. An error adds about 0.7 ms a level at any depth, and under 100 MiB in all.
