# Every row on lost rows and differences, after a second pass

Subject: Code, files and packages

A second model read each row of the README's "Your own rows are lost" and "A task differs from the plain call", and the first pass's reasons ([2431](2431-a-grown-enum-and-differences-that-stay.md), [2445](2445-settings-that-missed-tasks.md)). **Built** means that code ran. **Reasoned** means that none was written. Nobody else has tried to break these fixes. Of a model's 90 programs on module state, 84 now give the right answer or an error that they allow, where 82 did.

## Your own rows are lost

| row | state | why, or what is left |
|---|---|---|
| Native writes to the node's copy | Raises ([2561](2561-native-writes-to-the-nodes-copy.md)) | A command's, and any where fanotify is refused |
| An engine's `isolation_level` | Raises (below) | |
| Native code in an exit handler | Mended if tasks have left nothing ([2563](2563-exit-handlers-behind-the-fence.md)) | With their data: built, and dropped |
| A set-up within its task | Raises ([2562](2562-an-import-appends-once.md)) | Direct calls through `ctypes` or Cython, and closures and coroutines |
| An import appends again | Mended ([2562](2562-an-import-appends-once.md)) | By a command or a library, or in a buffer |
| Parts that polars merges | Mended ([2563](2563-exit-handlers-behind-the-fence.md)) | With no fence |
| A log is archived twice | Open. Built, and dropped ([2563](2563-exit-handlers-behind-the-fence.md)) | |
| A handler puts old rows back; `.replaced` | Open. Built, and dropped ([2563](2563-exit-handlers-behind-the-fence.md)) | |
| A handler renames its part | Open. Reasoned | The client's own handler removes the folder, and nothing may refuse the client |
| A clean-up by name or pattern | Open. Reasoned | To put it off doubles rows that a handler has uploaded |
| The client's buffered rows; `open(path, "a")` by position | Open. Reasoned | Which list is a buffer is a guess from the text. The fence sees bytes, and the client has not written these yet |
| A server's seeds, functions and other drivers | Open. No design is known | A read and a write are the same `send` |
| A thread that outlives its import | Open. No design is known | It cannot be told from a task's |
| No fence: imports and set-ups | Open. Reasoned | seccomp and Landlock cannot be lifted for the task |
| `__del__` on a changed copy | Open. Reasoned | It may have the task's rows to finish |
| A read-only connection writes first | Raises (below) | A driver whose statements are not checked, and a server's function |
| A missed edit in `py_modules` | Mended, or raises ([2561](2561-native-writes-to-the-nodes-copy.md)) | |

## A task differs from the plain call

| row | state | why, or what is left |
|---|---|---|
| A saved job's log records | Mended ([2560](2560-a-saved-jobs-records.md)) | A queue, and a handler with no copy |
| `os.chdir` back to the first folder | Mended | Any call by the program's own code counts. A library's return, as `contextlib.chdir`'s, still undoes a change. One before `import hopstep` is unseen |
| A getter with a name resets a level | Open. Built, and dropped | It spared levels in each set-up that runs only once, and changed nothing: one that uses its parameter is not known to. A set of names is seen as no set-up |
| An old table; a dropped setting; counters; state in a library; `ctypes` memory; copies of the script's values | Open. No design is known | There is nothing to compare, or two processes do not share a number |
| An undeclared dependency's version | Open. Reasoned | The client could note which import brought each library in. But only the first importer shows, and none from before `import hopstep` |
| A global that only a handler or `__globals__` reads | Open. Reasoned | A handler that raised would skip its clean-up, and with tasks' data would lose it |
| A preloaded library's order of imports | Open. Reasoned | A server for each order would cost most programs their warm starts |
| Variables and a library's import | Open. Reasoned | Nothing records the time before `import hopstep` |
| A removed variable | Open. Reasoned, after [three failed fixes](2302-a-removed-variable-stayed.md) | The task's own read by name could raise, outside imports and the hook. That looks sound, and was not built. Commands and libraries would still find it |
| An edited class in a saved result | Open. Reasoned | To raise would make every old result unreadable after any edit |
| A computed seed; a `partial` by position | Open. Reasoned | Tests ask that `uuid4().int` be drawn anew, and a digest is the same 128 bits |
| A path in a library's object | Open. Reasoned | The copy's strings could be rewritten in its pickle. That misses a `Path`, which is pickled in parts, and an object with no pickle |
| A stand-in in a result | Open. Reasoned | The manual allows a result with one that is never used |
| A cache from before a library's option | Open. Reasoned | Only bytecode could say what it read |
| A late import undoes a thread's change | Open. Reasoned | Nothing says which thread changed a list |
| Equal closures | Open. Reasoned | The fix changes how calls name functions, as 2431 says |
| A late `__del__` | Open. Reasoned | Nothing beyond [526](526-a-late-finaliser.md) |

## Connections

**An engine.** A library's object with `connect` is a source of connections, and its private dicts whose names end in `options` are compared as [2440](2440-connections-are-compared.md) compares attributes. The wrong guess was that the worker's options would differ. They were equal: the dict already travels, and only the listener that the library adds for it does not. So a table that the client has changed since the import raises if it holds any plain value. That also refuses harmless ones, such as `stream_results`.

**A connection that the task opens** is now compared at each statement that is not known to be harmless, and not only as the task ends. Harmless ones pass, as a getter may run `SET` before it has finished.

**Three more ways to a connection** were found by another model: a default argument, a native bound method and a context variable's default. The search follows them now.
