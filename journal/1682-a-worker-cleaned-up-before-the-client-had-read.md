# A worker cleaned up before the client had read

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** With `atexit.register(shutil.rmtree, WORK)` in a module, a worker that ended removed its tasks' files.

**Cause.** Only other processes' files were spared.

**Fix.** The client has the same handler, and runs it at the right time. Two marks are registered around each import that the client has had too, so the worker knows when such a handler is running. That removes only what is the worker's alone, or what it has read. `rmdir` is covered too.

**Left.** On another machine a worker still removes its tasks' files, as nobody else might. On a shared disk that is too early. The same goes for a handler that a task registers.

**Tests.** `tests/runtime/test_task_state_rows.py`, `tests/runtime/test_task_state_exits.py`.
