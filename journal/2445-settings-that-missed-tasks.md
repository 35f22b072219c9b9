# Small differences from the plain call

Subject: Module state

**Found by** models, earlier. Each had an expected failure. An explicit error counts as a fix where the program is unlikely.

| how it showed | now | what it cost, or what is left |
|---|---|---|
| `tempfile.tempdir = folder` reached no task | It travels if the program's text assigns it | `tempfile` sets it too, which is why the whole module had been left out. A node that lacks the folder keeps its own |
| `builtins.print = pprint.pp` reached no task | The same | Shells put functions there too, but no text of the program's assigns those |
| With `np.seterrcall`, an overflow raised `NameError` | The callback travels, and is loaded at the first error | To load it with the settings would import the program's modules too early |
| `os.chdir(os.path.dirname(__file__))` did not travel if the script began there | A change to the folder that the program is in counts, as [1884](1884-a-chdir-home-did-not-travel.md) proposed | To leave and come back still looks like `contextlib.chdir`. Nothing sees a change before `import hopstep` |
| A task imported a module that `sys.modules[name] = None` barred | The bars travel. A repeated import has those that the client's had | A launch reads the version of `sys.modules`, as its length does not show a replaced entry. A wrong guess was that only imports need the bars lifted: a module's globals hold modules too |
| A task put a folder on `sys.path` that its node lacked, and imported another module of that name | `StateError` | It also raises if the client lacks that folder too |
| After a reload, a subclass with a library's metaclass had the new base | `StateError`, if the reloaded module's text has changed | [1889](1889-a-subclass-had-the-reloaded-base.md) feared refusing every reload. An edit elsewhere in that module still raises |
| `working_dir` hid the script's own module of a name | The one that the client would import wins. The other is still shipped as a file | That is not Ray's order |
| A path that an import kept from `importlib.resources` was the client's | It is in the node's copy if the node lacks the package's own file | [2059](2059-a-resources-path-was-the-clients.md) asked for each file, and so brought removed ones back |
| So was a path inside a library's object | On such a node, the worker keeps its own object if that equals the client's once its paths are the client's | One that differs in anything else still travels whole. To do so on the client's machine too would send rows to `working_dir`'s copy |
| `pkgutil` left out a module with a hyphen | A `.py` file with one is a module | |

## Not built

- **A global that only an exit handler or `__globals__` reads.** To send all that handlers read would give each worker the client's buffers to save again. To raise there would lose the tasks' own rows.
- **Another client's order of imports, in a preloaded library.** A worker could give way whenever the order differs. But nothing shows when an order matters, so two programs that import pandas and numpy in other orders would both lose their warm starts.
- **Variables and a library's import.** Nothing records when a variable was set before `import hopstep`.
- **A variable that an embedded node keeps** ([2302](2302-a-removed-variable-stayed.md)). A task's own read of it could raise, but so would `os.environ.copy()`, and subprocesses and native code would still find it.

**Tests.** The end of `tests/runtime/test_task_places.py`, and `tests/runtime/test_task_shipped_folders.py`.
