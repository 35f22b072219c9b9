# An old copy passed as a merge

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** A handler that first copied the file to `.bak`, compared it, or saved by `"r+"` put its old rows over the client's.

**Cause.** Any read made the file the worker's own, and so did opening it with `"r+"`.

**Fix.** A read is now only evidence for [the one judgement](1680-a-guess-never-drops-a-version.md), and `shutil`'s copy is no read. A file that a handler opens for update is written in place. If it turns out at its close to have been saved whole, it is judged, and the other's version may be put back. That holds up to 16 MiB. A scratch file would not do: `dup2` releases a `lockf` lock, and writes to single places must reach the real file.

The first version also put back a version that was equal. That emptied the file for a moment, perhaps after the handler had unlocked it. A model found that by reading.

**Tests.** `tests/runtime/test_task_state_rows.py`, `tests/runtime/test_task_state_exits.py`.
