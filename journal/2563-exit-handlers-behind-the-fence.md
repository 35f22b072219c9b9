# Exit handlers behind the fence

Subject: Code, files and packages

**Problem.** The guards in Python miss what an exit handler's native code and commands do. So a handler emptied the client's file in each worker. And as nothing told of a native read, the parts that polars had merged were spared, and the client merged them again. [2422](2422-a-tasks-removal-waits-for-its-client.md) did not fence the exit, for fear of `cat parts/* >> all; rm parts/*`, and of dropping a native save of tasks' rows.

| option | result |
|---|---|
| Every import's handler may only append, as an import may ([patch](2563-handlers-may-only-append.patch)) | Built, and dropped. Of the 68 tests of `test_task_state_exits.py` and `test_known_rows.py`, it changed 4 expected failures and broke 25 that passed. Those include the merge that the manual teaches |
| That, and as each task ends, so that the task can raise | Reasoned. It would refuse the same programs, and cost a process for each such task |
| **Fence only where tasks have left nothing, and only what the guards do not see** | Built |

**The rule.** If tasks have changed none of their modules' data, an import's handlers are traced. Their native code and commands may destroy what the worker has written, what is older than the program, and what they have read, unless the client still writes it. The rest is refused, and the client's own handler does it.

- **Reads count,** so these are traced from their start, with no tripwire. The guards ask the tracer what has been read before they judge a removal.
- **What the guards let through is not judged again.** They run with the fence paused, and then pass the thread's next call that names a file. So no program that uses only Python's own calls is refused anything new.

**Three wrong guesses,** each found by a test.

- A file that Python had made in the handler counted as another's. A file that is born after the fence begins is now the handler's.
- `mv` opens its target with `O_PATH`, which counted as a read and so let it replace the client's file.
- After `tail parts/* > all` was refused, `rm parts/*` passed, as a task of that worker had written the part. The fence had turned a loss of the client's rows into a loss of the task's. After one refusal, no file with contents may be removed now, even by Python.

**Left.** With tasks' data, native code is unfenced. Any cached function or connection in a module counts as such data.

## A log that is archived twice

A handler that archives the client's open log cannot remove it, so the client archives the same rows again.

| option | result |
|---|---|
| Refuse the handler's read of a file that the client has open ([patch](2563-no-read-of-an-open-log.patch)) | Built, and dropped. The known test passed. But a model's program whose handler reads the log to skip the rows that it has, and then appends its task's, lost that row |
| Show the handler an empty file | Reasoned. That program would double its rows, and an upload would be empty |
| Empty the log in place of the removal, as logrotate can | Reasoned. A row that the client writes between the read and the cut is lost |

A doubled row is the lesser harm, so it stays listed.

**Tests.** The end of `tests/runtime/test_task_state_clean_ups.py`.
