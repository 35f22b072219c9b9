# `hopstep debug` imported from the working folder

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0. With a `functools.py` in the working folder, a script elsewhere did not start.

**Cause.** `python -m hopstep._script` puts that folder first while hopstep is imported.

**Fix.** It runs with `-P`, and then adds what Python would have, unless `$PYTHONSAFEPATH` is set (which it used to ignore). A `-c` that drops the entry was the other option, but its frame,
in `<string>`, would count as the user's in every backtrace. The cost is that `sys.flags.safe_path` is true.

**Test.** `test_the_search_path_is_pythons`.
