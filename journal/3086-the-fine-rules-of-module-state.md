# The fine rules of module state

Subject: Module state

[Code, state and files](../docs/code.md) says what most users need. These are the full rules as of 0.7.0, in the terse wording that the manual had [before it was halved](3089-halving-the-runtime-manual.md). Where the two differ, the manual is the later.

## What is shipped

A task runs the code that its client has, with the client's settings. Nothing has to be packaged. Installed packages are not shipped: install them on the nodes, with the client's minor version of Python.

The script travels, with each module that the client has imported from outside the standard library and `site-packages`, as its text was at that import. So do the modules that this code names in an `import`, the rest of their packages, and the data files that it names to `importlib.resources` or `pkgutil.get_data`. Importing anything else raises an error that says so, unless [`runtime_env`](../docs/code.md#runtime_env) ships it.

A module that the client has yet to import is read at `init`. It is looked for again after the program changes `sys.path`, writes a `.py` file or runs a command. Once a task that may import it has been launched, a new folder on `sys.path` does not replace it. A task that puts first a folder which its node lacks, and then imports such a module, gets `StateError`.

## Module state

**Settings travel, and set-ups run in the worker.**

1. Each worker imports afresh the task's modules, and any whose import may change those, and runs its own set-ups. hopstep never skips, replays or undoes your functions.
2. A global, attribute or container that the task's code **only reads** has the client's value, as it was at the launch.
3. One that it **also writes** is the worker's own, as in Ray: a flag, a lazy connection, a memo, a function that replaces itself. So is every `functools` cache.
4. Code writes what it assigns, deletes, stores an item in or calls a mutator such as `append` on. A library's object counts as written only if a lazy set-up changes it or calls its method as a statement.
5. If the client has set such a place by other code, the task gets `StateError` before it runs. A changed value that cannot be pickled raises it where it is used, in the task or in its result.
6. `hopstep.share("m.X")` always sends a value, and `hopstep.per_worker("m.X")` never does.
7. A global that no task's code names stays with the client. `vars(m)` and `getattr(m, name)` name all of `m`'s.
8. [The listed settings](../docs/code.md#settings) travel. The rest of a library's state is the worker's own, and so is a lock or a connection that an import makes.
9. An import or a set-up whose Python code would empty or overwrite a file that the client has written appends to it, or raises `StateError`. [A fence](../docs/code.md#the-fence) holds their native code, threads and commands to that too. [A worker's exit handlers](../docs/code.md#as-a-worker-ends) pass over such a file.
10. `init(module_state="fresh")` is Ray's rule: only lines 1 and 9 hold, a launch checks no module, and `share` raises.

`explain` lists what a launch would send, what is the worker's own and why, and any `StateError`. It shows no values, and needs no cluster.

**The rule has gaps,** as hopstep applies it by reading your code. The known issues list where [a task differs from the plain call](../docs/known-issues.md) with no error, and where [a worker can destroy your rows](../docs/known-issues.md).
The safe way is to pass settings as arguments, and to empty, seed or clean up only in code that the script alone calls.

The task's code is all that its function may call, its children and any code that the client has passed as an argument. A function that it finds only by computed module and function names gets the client's changed numbers and strings, and `StateError` for other changed globals. An object that the client has made since the import travels whole, as an argument does.

Line 5 sees the program's own writes, and a library's method that is called as a statement. If a library may have changed a getter's small mapping or settings object in another way, as in `if config().read(path)`, the worker compares its own with the client's. The task gets `StateError` **as it ends** if they differ.

A task also gets `StateError` if it would return numbers from a counter or a table of ids that the client has used, or would make its own `mkdtemp()` in place of one that the client's code asks for. An `itertools.count` is copied instead, so each worker gives the same numbers, with no error. A switch with no arguments that the task could call too can look like a set-up, and is then the worker's own with no error: share it.

After a change to what travels, tasks run in new processes. What a task writes stays in its process, where later tasks find it, and its children get the state that it was given.

Later tasks also get new processes once the client has replaced or removed something that a set-up keeps, by any code. `clear()`, `cache_clear()`, `pop` and `discard` count even if only tasks had loaded it. So do `_table = None` where it is `None`, and `if key in memo: del memo[key]`, in code that the client had at an earlier launch. Python 3.11 misses some assignments to a global, such as one that is alone in a branch, and can miss the others while the client is traced. To be sure, load the table in the client too.

A path, a pid or a host's name that an import notes is the worker's if the client's would mean nothing there. Inside a library's object, such as a `ConfigParser`, a path is the worker's only if the two objects differ in nothing else. If an import reads one of the `env_vars`, what it makes from that is the worker's too. A connection that it makes from another variable raises `StateError` if that differs on the node, or if the client inherited it and has changed it since the import.

A key that is an `id()` becomes the worker's if its table is looked up only by `id(x)`. Otherwise `id(x)` raises `StateError`. An argument is a copy, and has another.

### What a worker repeats

**A set-up repeats its effects in each worker,** even if the client has run it. It uses the settings of the launch, and the node's files. To run it only in the client, share its flag or its cached function.

| an import, or a set-up that the client has run | outcome |
|---|---|
| An import opens the client's file with `"w"` | The file stays as it is, and tasks append to it |
| A set-up changes that file, or either removes it or moves its folder, even while it is empty, or names it to a subprocess other than by `<` or `>>` | `StateError`, which may come as the task ends |
| A task overwrites rows, without a `seek` to a place of its choice, or with one from where it found the file, in a file that an import opens with `"r+"` | `StateError` |
| A set-up calls `setLevel` on a named logger, as it has in the client | The logger keeps the client's level, unless the new one comes from an argument, or the set-up has parameters and no `functools` cache |
| Either calls `doRollover()` on a log | The call does nothing |
| Either runs SQL that is not known to be harmless, or SQLite's `backup()` onto a shared database | `StateError`, and the statement does not run. Reads, calls of a server's functions, `CREATE`, `PRAGMA`, `ALTER TABLE ... ADD`, and `DROP` of an index, a trigger or a function pass, **even if they undo a change of the client's.** In a SQLite file of up to 64 MiB, so does a statement that would leave every row as it is. The fence then refuses any of these that writes to the file |
| Either sends Redis a command that the server marks as a write | `StateError`, and the command is not sent. Scripts pass |
| Either runs `INSERT OR IGNORE` or `ON CONFLICT DO NOTHING` | `StateError` if that would add a row to the client's SQLite file, and its values are in the program's text. It is not checked on a server, nor if it has a float and is outside a transaction |
| A set-up removes a folder, doubles a container's rows, or reads the command line or a variable that differs on the node | `StateError` |
| The client has since changed a module's setting or a variable that the set-up read, and does not reset it | `StateError`. A library's option is not checked |

The SQL in the imports of a job that an earlier release saved is not checked. Statements are checked as they reach a connection from `sqlite3.connect`, SQLAlchemy, Django, psycopg 2 or 3, or PyMySQL, and so are the commands of redis-py's `Redis`. For other drivers, only a set-up's constant SQL is. While an import runs, the threads that imports have started are checked too. `per_worker("module")` lets through that module's writes to Redis, its `DROP VIEW`, and what its threads and exit handlers send to a server. Put what each worker is meant to run in a `worker_process_setup_hook`.

If only tasks have run a set-up that opens a file with `"w"`, a second process that would empty it of their rows gets `StateError`, and a worker's `logging` appends. The file is marked for that with the extended attribute `user.hopstep`, or by a file `.NAME.hopstep` where there are no such attributes.

Tasks may `print` rows to a text file that an import keeps open, as its buffer is written only at a line's end. A file that each task opens for itself needs `flush=True` or one `write` for each row.

A thread that imports a module waits for the client's state if another thread's import has begun that module, and gets `StateError` if that import stands still for 20 s. Import modules before starting threads that change shared places or the client's new objects, as a late import puts those back.

### The fence

When a worker imports a module that the client has imported too, its node judges that code's system calls, and those of the threads and commands that it starts. So it does for a set-up that the client has run, in a worker's first call of the module's function or method that has it, if it runs once whatever the arguments. If that function calls anything outside the set-up, only the set-up's calls of Python's and built-in functions are fenced, and none under a profiler. A set-up in the script, a closure, a generator or a coroutine is not fenced.

| the code | outcome |
|---|---|
| Reads, connects, sends, appends, locks, or makes new files and does as it likes with those | It does so |
| Is an import, and appends just what the client's import has appended by its own call of `open` | The call seems to work, and the file stays as it is. Lines that differ, as by a pid, are added |
| Is a set-up, and appends to another's file that it has opened itself or through a command | `StateError`. A library's log may grow, and tasks may append to a file that the set-up keeps open |
| Writes a file again with what it holds, or replaces it by an equal one | It does so |
| Empties a file and writes no more than its start, or removes an empty file or folder | The call seems to work, and the file stays as it is |
| Empties or replaces a file that is older than the program | It does so |
| Changes, shortens, moves or removes any other file, or maps it to write to it. A write to a SQLite or DuckDB database counts, even of the same value | The call fails with `EPERM`, and the import or the set-up raises `StateError` as it ends, whatever it has caught. If it tries the same thing a thousand times, its worker is ended |
| Makes a call that the fence does not list, such as `io_uring_setup` or `mount` | The call fails with `ENOSYS` |

`hopstep.per_worker("billing")` lifts the fence for that module's import and set-ups, but not for the modules that it imports. A module can say `hopstep.per_worker(__name__)`. The checks above still hold for it. To free one set-up, name its flag or its cached function.

Tasks, libraries' imports and the imports of a job that an earlier release saved are not fenced. Nor is a thread or a command once its import or set-up has ended. Code that only defines things and reads files is never traced. Any other is, from its first call that could change something, and each of its system calls then takes about 0.1 ms more. A traced command gains no rights from `sudo`.

**Two kinds of node have no fence.** One may not use ptrace, and `hopstep status` names it. The fence needs no privilege, but it needs x86-64, a `kernel.yama.ptrace_scope` of 0 or 1, and no filter or other tracer in its way. The other is on another machine than the client, and does not share the disk that has the client's script. On one that does, only that disk is guarded.
With no fence, tasks run and the checks above hold, but what native code writes is not stopped. If an import has shrunk a file that such code had made before the first launch, it raises `StateError`, and up to 16 MiB of rows are put back and kept beside the file.

### As a worker ends

Each worker runs the `atexit` handlers and `__del__` methods of its own imports, with its own copy of the data. That copy may be older than the client's, so they are held to these rules. Tasks have "left" nothing for a handler that the client has too if they have changed none of the globals that it uses.

| a handler or a finaliser | outcome |
|---|---|
| Appends, or replaces a file that nobody else has written since the worker read it | It does so |
| Replaces a file that another process has written meanwhile | The file stays as it is, unless that process saved only what the worker had loaded. The worker's version is kept beside it, as `.NAME.ID.unsaved`, and the node's log says so. One that is empty, or just what the import read, is dropped |
| Reads that file again and saves it, when tasks have left anything | It does so: this is the way to merge every process's rows. If the new version lacks a word or a number of the old one, the old one is kept as `.NAME.ID.replaced`, which you may delete |
| Removes or renames a file that the client has written, or its folder when tasks have left it nothing | The call does nothing, unless the handler has read it, no import has, and the client does not have it open to write |
| Removes tasks' files or a shared folder, and an import that the client has had too registered it | While the client runs on that machine, or on a disk that it shares with another, the call does nothing, as the client's handler will clean up. A worker still removes what its own import, its handler or `tempfile` made, what has its pid in the path, and what the handler has read. If tasks have changed their modules' data, only an `rmtree` of a folder that they did not make is passed over |
| Is nothing but a removal, as after a task's `atexit.register(os.remove, path)` or `shutil.rmtree` | While the client runs on that machine, the node makes it once the client has ended or the node stops, unless the file has been written since. An empty file, a pid file, a link, and a folder from `tempfile` go at once |
| Has native code or a command empty, replace or remove another's file that it has not read, when the client has that handler too and tasks have changed none of their modules' data | [The fence](../docs/code.md#the-fence) fails the call with `EPERM`, and the node's log says so. The handler's later removals fail too |
| Names a file of the client's to a subprocess, when the client has that handler too and tasks have left it nothing | The call raises, and the node's log says so |
| Updates, deletes or drops rows in a SQLite file that tasks have not used, when they have left nothing else to save | The statement fails, and the node's log says so |
| Empties or drops a table on a server, or flushes Redis, when the client has that handler too. Or changes rows or keys there, when tasks have used no server and left nothing to save | The same |
| Closes a `shelve` with `writeback=True` | Only the entries that tasks have changed are written |

A handler's other SQL is not checked, and it can save the client's buffered rows a second time. Register a handler in the script if it should run only once.

### Settings

These travel, as they are at the launch:

- Environment variables that the program has set, and the working folder if it is no longer the one in which hopstep was imported, or the program's own code has called `os.chdir`. Inherited variables stay at home. An embedded cluster keeps one that was set when it started, even once the script has removed it. A library's import does not see a variable that the program set after importing both it and `hopstep`, unless the worker has other threads by then.
- The options of pandas and scikit-learn, numpy's `seterr`, `seterrcall` and print options, `csv.field_size_limit`, `calendar.setfirstweekday`, `mimetypes.add_type`, `socket.setdefaulttimeout` and `sys.set_int_max_str_digits`.
- What the program assigns or patches in a library's modules and classes, as in `stripe.api_key = key` or `mock.patch("pathlib.Path.unlink")`. For a constant or another library's function, the place's name must be in the program's text. A `functools.partial` of the function that it replaces travels if it adds only keywords, or if only the script uses `partial`. So does `sys.modules[name] = None`, and `tempfile.tempdir` if the node has that folder. What one library patches in another does not travel. While the client has `responses`, `requests_mock` or `respx` started, a task's request raises `StateError`. So does a task whose code reads the date or `time.time()` under `freezegun`. Start those in the task.
- The settings of a connection that an import makes: its `config`, `settings`, `options` or `headers`, SQLite's `foreign_keys`, and any changed property in Python, constructor's parameter or attribute that the program assigns. If a library's method has given it another address, as peewee's `db.init(path)` does, the task gets `StateError`.
- Changed upper-case globals, passwords too, of Django's settings if the task's code mentions Django, and of a module that it gives to Flask's `from_object`.

**A task gets `StateError` if a database connection that it can reach is not set as the client's.** That happens after psycopg2's `set_session`, and after any change to a connection that a getter or a pool makes, or of which the task names only a cursor. Set those where the module connects, or name the global to `per_worker` if they may differ. Each attribute that the driver lets you set is compared, unless the task's code assigns it. So is an engine's table of options: one such as `isolation_level` must be given during the import. The error comes before the task runs. If the task opens the connection itself, it comes at the first [checked statement](../docs/code.md#what-a-worker-repeats) that writes to a server, or as the task ends.

### Logging

Each of the client's handlers gets a task's record once, before the task's result, and no other handler prints it in its place. Levels and their names, `propagate`, `disabled` and `captureWarnings` are as at the launch.

A record passes the factory, its logger's filters and each handler in the usual order. Those steps run in the task for as long as the worker can do just what the client would, so they see the task's data and any filter that it has added. From the first step that the worker cannot do, the client does the rest.

| step | where it runs |
|---|---|
| A factory, a filter or a formatter | In the task, if an import has made it or it has a pickle. In the client if it has none, holds one of the script's context variables, or raises in the worker |
| A plain handler that prints | In the task. Its text comes back as [printing](../docs/tasks.md#inside-a-task) |
| A plain `FileHandler` | Tasks on the client's machine append to the file. Other machines' records go to the client |
| A rotating one | The same. When it is full or due, the client's next record rolls it over, and the workers follow. A task's does so only if an import has made the handler |
| Any other handler, such as a `QueueHandler`, a `StreamHandler` on a file, pytest's `caplog` or your own class | In the client. Its formatter runs in the task if that is of your own class, or the task has set it |
| A handler that a task or a lazy set-up makes | In the task. If the client has one of that class for the same file or stream, it stands for that one |

In the client:

- A step has the context variables of the launch and those that the task has set, and `hopstep.current()` gives the task. It does not see the task's thread-locals or globals.
- The message is the one that the task would make. An argument or a field is a copy, or its text if it has no pickle, has a `__del__` or is over 1 MiB. A traceback's frames have no variables.
- Handlers run on a thread of hopstep's. One of your own that raises there, as on another thread's SQLite connection, gets the record again on the main thread, as that ends its next wait or shuts down.
- If a step raises there too, a line names the record's place and no more.
- Records share the [limit on printing](../docs/tasks.md#limits) that waits for a slow reader. `log_to_driver=False` drops only those for the terminal.

Other cases:

- **A saved job or an actor** may outlive its client, so it uses all that the worker has: an import's handlers, a copy of a `StreamHandler` subclass that prints and has no attributes of its own, and filters with new locks. The rest goes to its submitter and to the clients that wait for it.
- **A saved job whose submitter is not connected** uses copies of the other handlers, and the script's context variables, as they were at the `submit`. A copy appends to its file only on the client's machine. A `QueueHandler`'s copy calls the handlers of its running `QueueListener`. A handler has no copy if it has no pickle, holds records or takes over 64 KiB, or if its listener is in another process or has such a handler. Then **that record is lost** unless a waiting client has the handler, and the node's log names its place.
- **A record from after its task's end,** as of a timer, an exit handler or a forked child, reaches the client if that is still connected. A copy of a filter then has its context variables unset.
- **What a repeated import logs** is dropped, as the client's own import has logged it. A module that `per_worker` names logs again, and its handlers act in the worker.
- After a change to a variable or an attribute that the script's filter or formatter only reads, the next launch gets new workers.

## The script's classes and globals

Workers do not run the script. As in Ray, its functions and classes are copied with the globals that they use, as those are at the launch. Reading a value never changes a class in the process that defined it. A worker runs `__init_subclass__` and the metaclass again for its copy.

A copy differs from the client's own as it does in Ray:

- A task's result has its own copy of its classes and of the globals that their methods read, as that task left them. So has a `put` of a class that a function defines. A later task also sees the numbers and short strings that the client has assigned since, or gets `StateError` if other data there may have changed too.
- A worker calls `__del__` on its copy of an object if a task has changed it, or its class has `__reduce__` or `__setstate__`. Pass a lease's name, and not its owner.
- A library's object whose pickle does not work, such as mpmath's `mp`, fails the task. Use it from a module.

A generator of random numbers is copied if it has a seed or is in a ref's value, so each task draws the same numbers. Any other is seeded anew, and so is one of numpy's whose computed seed has 65 to 128 bits. All tasks agree on the hash of a string. The client's differs, unless its environment and `env_vars` have one `PYTHONHASHSEED`.

## runtime_env

| key | meaning |
|---|---|
| `env_vars` | Variables for all of the client's tasks. A function's own `env_vars` go on top. |
| `worker_process_setup_hook` | A function, or its dotted name, that each worker runs before its first task. If it raises, so does that task. |
| `py_modules` | Package folders, `.py` files or modules to ship whole, with their data and compiled modules. |
| `working_dir` | A folder to ship whole. Tasks start in the node's copy of it, and can import from it. A module of the same name on the client's `sys.path` comes first. They follow an `os.chdir` that comes after `init`. What they write there is not kept. |
| `py_executable` | The path, on the nodes, of the Python for this client's workers, such as `/opt/envs/ada/bin/python`. So each engineer can have their own packages. |
| `excludes` | Patterns, as in `.gitignore`, for what never travels, even if it is imported. |

Other keys, URLs and archives are refused. Folders are shipped without empty folders, hidden files, virtual environments and what a `.gitignore` in them names.

### Paths that are made from `__file__`

A package's `__file__` is in the node's copy of the code if the node lacks the client's path. With `py_modules` it always is, unless the client is running on that machine and still has that folder at the launch. Tasks there read and write the live folder, as plain calls do. `importlib.resources` reads what was shipped.

A data file in `py_modules` is shipped again at the launch after an edit, up to three times. After that, or once the data has grown by 1 MiB, or if it is a SQLite file with a log that is not empty, a task that reads the copy gets `StateError`. A new file is not shipped.

Nothing that is written to the copy is kept. So a task that leaves data there, outside `working_dir`, gets `StateError`. Imports may write there, and so may `logging`. A subprocess is judged by the files that its command names. What native code writes or reads is seen by fanotify, where the kernel allows that.

That Python needs the node's release of hopstep and the client's minor version. Tasks move to the nodes that have it, [as they do for a package](../docs/tasks.md#versions-of-packages). If none has, they raise `VersionMismatchError` with the reason.
Its environment is not activated, so a subprocess finds its programs only by their paths.

## Limits

- Code and files take at most 32 MiB together, and the state 256 MiB. Past that, `init` or the launch raises.
- Data of over 8 MiB that is as its import left it does not travel, except for 96 MiB of what a worker's import is likely to make differently. If the worker's own differs, using it raises `StateError`.
- A change inside a native object is seen if that has a buffer or a pickle of its own, or is polars'. One behind a `ctypes` handle is not: assign the global anew.
- An object that a launch could reach lives until the next launch or `gc.collect()`, so its `__del__` runs late.
- Equal closures that a task makes, or that take over 1 MiB, share what only a library changes in them, as by `heappush(table, x)`.
- A SQLite database in memory that an import opens with `sqlite3` has the client's rows, up to 64 MiB. SQLAlchemy's is the worker's own. numba's `cache=True` has no effect on a shipped function.

## The cost of large globals

Every launch checks all the state that its task can reach, which takes [microseconds for small globals and milliseconds for large ones](../docs/benchmarks.md). A launch after a change pickles it all again, and needs a new process. So pass what changes often as an argument, and store a large value with `hopstep.put`. Once about 20 launches in a minute have needed new processes, the client prints which global or setting causes that.

## Warm starts

A node imports each installed library once, in a *fork server*, and its workers start as forks of that. It learns what to import from the first worker that needs it. After 0.1 s of imports that worker is ended, and its task waits for the server, which costs no attempt. This happens only while your modules have done nothing but import and set variables. A worker that is in a set-up hook, or in a module that has made any other call, finishes the import itself.

A library that a task imports only as it runs is imported twice, by that task and by the server. To have it ready before the first task, name it: `init(preload=["sklearn.linear_model"])`. `preload` takes installed modules, and refuses the program's own. A node that lacks one skips it.

| if | then |
|---|---|
| Your code sets a variable, as `load_dotenv()` does | The library is preloaded all the same, and no other client's worker has the variable. |
| The library may read that variable as it is imported | Each value gets a server of its own. A variable counts if Python code reads it, or a native library contains its name. The worker that finds this out is ended as it sets the variable. If it is in a set-up hook, or has changed a file, connected to a server or started a process, it loads its task to the end first. |
| A function sets variables, or a module that a function imports does | Only the libraries that your modules import at their top level are preloaded, and those in `preload`. |
| The import looked for a module that you ship or put on `sys.path`, or for a file in your working folder, or may have read a library's global that you assign or change | Each worker of that code imports its libraries for itself. |
| Your code monkey-patches, as gevent does | Only those in `preload` are. |
| The import starts a thread or a process, leaves a file open, draws random values, seeds numpy's generator or keeps its pid in a global | Each worker imports that library for itself. |

A generator of random numbers that an import has made with no seed is seeded anew in each worker. A time that an import notes is the server's. Servers outlast clients, and a node that is evicted and joins again keeps them. So new code finds its libraries imported, unless its `env_vars` differ. A node keeps about eight servers, and replaces one after a change in any `site-packages` or in a module that it has, before another worker starts from it. A worker starts only with the parts of a library that its code names or has imported.
