# A patched library was not patched in the task

Subject: Module state

**Found by** a model's table of plain calls: under `mock.patch("time.time", ...)` a task saw the real time.

**Fix.** In a library's module that is in reach, each name that is in reach is watched. If it holds the program's own function, class or object, that travels. So does a constant that is put in `builtins`.
A `Mock` cannot be pickled, and raises where the task uses it.

**What has no fix.** A number or a library's own object that the program sets there looks like any that the library sets itself, such as a cached pid. Sending those would break ordinary programs, and so would
refusing them. Patches to a library's classes are not looked for.

**Test.** "patched library", in `tests/runtime/test_task_state_kinds.py`.
