# Two first workers emptied one file

Subject: Code, files and packages

**Found by** a model, as what the mark on a set-up's file left open.

**How it showed.** Only tasks ran a set-up that kept a file open with `"w"`. A second worker ran it while the first one's task was still running, and emptied the file of that task's rows. The error came afterwards.

**Cause.** The file is marked only as a task ends, as only that shows that it stays open.

| option | verdict |
|---|---|
| Mark it at the `open` | A retry would raise for its own first attempt's file. Not built |
| Lock it at the `open` | It would conflict with the program's own locks. Not built |
| Raise if another process has it open | Two workers that each fetch one file, whole, would raise. Not built |
| **Give the second a scratch file until it shows what it is** | Built |

The kernel says whether any process has a file open to write, by refusing a lease. A set-up then opens it without emptying it, so a lock on it is real. Its first write goes to a scratch file if the file has contents. If it closes that within its task, it replaces the other's, as before. If it is still open as the task ends, the task raises, and the first one's rows are whole.

**Left.** With no extended attributes, a worker that comes after the first has ended still empties the file. Two first writes in the same instant, a file with no buffer, and a set-up that is neither cached nor tests what it assigns are missed.

**Tests.** `tests/runtime/test_task_state_rivals.py`.
