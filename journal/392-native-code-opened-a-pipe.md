# Native code in an expression took a pipe's data

Subject: Looking at values

**Found by** a model, testing 0.4.0 from outside. `ssl.create_default_context(cafile=path)` at a stop read a named pipe, and the task then found it empty.

**Cause.** The copy may open files for reading. An audit hook refused pipes, and only Python's own `open` raises that event.

**Fix.** The copy's filter traps each `openat`. The handler looks at the file's kind, and makes the call itself with a mark in the unused mode. The audit hook stays, as it can give the reason. This guards against accidents: code that means to can pass the mark too.

| option | verdict |
|---|---|
| Landlock | It has one right for reading a file, of whatever kind. |
| A supervisor that is notified | It needs a thread in the job's process, and a newer kernel. |

**Test.** `test_native_code_in_an_expression_cannot_take_the_tasks_data`.
