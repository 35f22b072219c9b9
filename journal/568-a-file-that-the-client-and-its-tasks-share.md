# The client wrote over its tasks' rows

Subject: Code, files and packages

**Found by** a model, testing from outside. The [fix for an emptied file](527-an-import-emptied-the-clients-file.md) broke three programs that worked on 0.4.0.

| how it showed | cause | fix |
|---|---|---|
| A module's header replaced the first rows of its tasks | The header was in the client's buffer until its exit, and the client wrote at its own offset | The client flushes the file as it packs a state, and appends from then on. That also mends a footer, and a log's later lines |
| A task's `seek(0)` was ignored | The worker's descriptor had `O_APPEND` | On both sides, `seek` and `truncate` clear that flag, and a seek to the end sets it |
| `opener = open` in a class failed a worker's import | The stand-in for `open` was a function, which binds | It is an object that can be called |

A header in a `TextIOWrapper` around the file was also written once for each worker. The worker now flushes that too before it leaves its scratch file.

| option | verdict |
|---|---|
| Undo the older fix | A worker would empty the client's file again |
| Only flush | The client's footer still replaces a task's row |
| Make every file of the client's append | A worker's copy of a gzip file writes a trailer at its end, which the client would then keep. So it is only for plain files and CSV writers that tasks can reach, and logging's handlers |
| `functools.partial` for `open` | From Python 3.14 that binds too |

**It caused one**, which a model found: `os.pwrite` ignored its offset. Now neither side appends if the program's text has `pwrite` or `lseek`. Each process then writes at its own offset, in all such files.

**A wrong guess.** Rows that the client wrote later, and did not flush, were expected to come after its tasks'. They are in order.

**Test.** `test_a_modules_file_has_what_plain_calls_write`.
