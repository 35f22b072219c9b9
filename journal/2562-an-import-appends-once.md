# An import appends once, and a set-up within a task is fenced

Subject: Code, files and packages

## Appends

**Problem.** An import that appends a header did so again in each worker. [2420](2420-a-fence-at-the-system-call.md) let that pass: a line with a pid may be meant for each process, and a flush may carry a task's rows.

**Rule.** An append is left out if the import has opened the file itself, the client's import has opened it too, and the file has those very bytes from the start of a line. So nothing is dropped that the file lacks.

- A line may come in pieces. They are matched together, and at the first that differs the tracer writes those that it has left out. To judge each piece alone would tear `"started ", pid`.
- Without the test for the client's own open, a line that only workers write would be dropped from the second worker on.
- Only the file's last 16 MiB are searched. Past that the line is doubled, as before.

**Left.** A command's append, as the client does not hear of it. A library's, such as loguru's, as its files are opened outside the fence. And a line that is still in a buffer as the import ends.

## Set-ups within a task

**Problem.** [2421](2421-set-ups-behind-the-fence.md) fences only whole calls, so the usual `if _db is None:` at the top of a task's own function was left alone.

| way to find its start and end | verdict |
|---|---|
| A tracer's line events | On 3.11 the debugger owns that hook |
| The tripwire through the whole call | A handler cannot make `clone` for its thread, so the task's first command would be traced. Reasoned |
| **A profiler, for the first call only** | Built |

The debugger does not use that hook. The fence begins at the first call that the function makes within the set-up, and ends at its next call outside. The profiler takes itself off there. The fence is left and not paused, as the tracer would otherwise go on judging a library's threads while they do the task's work.

**Left.** A profiler hears of no call of a native object that is not a built-in function, such as those of `ctypes` and Cython. One that the set-up makes directly is unfenced. To fence the gaps between events would catch it, and would also refuse such a call that is the task's own. A program with its own profiler is not fenced there.

**Tests.** `test_an_import_appends_only_what_the_clients_has_not`, `test_a_task_is_not_fenced_round_its_set_up`, and "within its task" in `tests/runtime/test_task_state_fence.py`.
