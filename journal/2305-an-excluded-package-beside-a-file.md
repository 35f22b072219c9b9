# An excluded package beside a file of its name (not reproduced)

Subject: Code, files and packages

**Found by** a model that tested the client. It reported that since [2060](2060-a-file-won-over-its-package.md), `excludes=["rates/"]` beside `rates.py` ships neither.

**Tried.** With `working_dir` and with `py_modules`, at the top and inside a package, by an `import` statement and by `importlib`, a task imported `rates.py` both before and after that change. The file travels as data, and the worker finds it in the node's copy. Nothing was changed.

A plain call imports the package instead. That difference is what the exclusion asks for, and is not new.
