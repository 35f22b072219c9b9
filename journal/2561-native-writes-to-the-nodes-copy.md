# Native writes to the node's copy raise

Subject: Code, files and packages

**Problem.** [1550](1550-rows-went-to-the-nodes-cache.md) fails a task that leaves rows beside `__file__` in the node's copy, but hears only of Python's `open`. Native code's rows vanished with no error. [2446](2446-edited-data-was-old-in-a-nodes-copy.md) gave up on inotify, as workers share the copy and an event names no process.

| option | verdict |
|---|---|
| A read-only copy, by its modes | Root ignores them, and the manual lets imports, logs and scratch files write there. Reasoned |
| A read-only mount, or Landlock | The same programs would fail. One needs a namespace, and the other cannot refuse one folder without listing all the others. Reasoned |
| The fence | A task is never traced |
| A copy for each worker | A link for each file at each start, and paths that differ between workers. Reasoned |
| **fanotify** | Built |

With no privilege, fanotify gives an event's pid only if it is the listener's own. That is just the question. A worker marks the copy's folders once its code has a path there, drops the events of its imports, and hands the rest to 1550's judge as a task ends. So scratch files, locks and logs pass as before. A file that [has changed too often to be shipped](2446-edited-data-was-old-in-a-nodes-copy.md) is marked for reads too, so native code that reads it raises.

**Cost.** One `read` as each task ends, in such workers only. To close the descriptor took 15 ms in one try, which a worker pays as it exits.

**Left.** A command's writes have another pid, so a command is still judged by the files that it names. Native code goes unseen where fanotify is refused, as by some containers' filters, or past the kernel's 128 listeners for a user. It was run only as root, on Linux 7.3.

## Edits that no event tells of

A client missed an edit of `py_modules`' data on a network's disk, with no inotify left, or behind a link. Each launch now takes a `stat` of just those files. For 2 s after a change it reads the file too, as two edits can have one date. A disk counts as local only if it is of one of seven kinds. No network's disk was tried, and there an edit by another machine shows only once the kernel's cache of attributes has expired.

**Tests.** The native cases of `test_a_task_that_leaves_rows_in_the_nodes_copy_raises`, `test_native_code_that_reads_an_outdated_copy_raises` and `test_an_edit_that_no_event_tells_of_reaches_the_nodes_copy`.
