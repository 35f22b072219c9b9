# A cached loader doubled its rows

Subject: Module state

**Found by** a model, [testing from outside](475-what-the-last-repairs-of-module-state-broke.md). 0.4.0 has it too. A cached function that appended to a module's list ran again in the worker if it also edited a row, closed a file or skipped a header.

**Cause.** Any statement on a local [passed for a library's set-up](505-a-cached-set-up-ran-twice.md).

**Fix.** One that appends to a changed global, which it never clears or tests, is sure to be wrong on a second run. It now runs again only if a statement names a library, or calls a local's `add...`, `set...` or the like.

To ignore all locals was the first idea. But `it = mimetypes.suffix_map` is a local too, and such set-ups work today.

**What is left.** A cached method, and a loader that only fills a dict, are judged as before.

**Tests.** "cache of", in `tests/runtime/test_task_state_set_ups.py`.

**It was undone, and the bug is open.** A model showed that `conn.execute("pragma ...")` on a local, beside `APPLIED.append(...)`, no longer ran in the worker: a wrong answer from a program that 0.4.0 ran. Only the following of parameters and local names stays. The case is in `tests/known_issues/test_known_set_ups.py` again.
