# Rows were lost beside `pwrite` and `tofile`

Subject: Code, files and packages

**Found by** models, testing from outside. All three are in [a module's file that the client and its tasks share](568-a-file-that-the-client-and-its-tasks-share.md).

| how it showed | cause | fix |
|---|---|---|
| A program that named `os.pwrite` for another file lost rows | No file appended in such a program | They do, unless it also names `fileno` or opened that file by its descriptor. It has no other way to the descriptor |
| `array.tofile(OUT)` and `numpy.save(OUT, ...)` wrote over each other | numpy seeks to where it has written, which passed for the program's choice of a place | A seek from code that names `tofile`, and not `seek`, changes nothing |
| `FD = OUT.fileno()` was a bad descriptor in a task | The worker's was still of its scratch file as it was compared, so it took the client's number | A scratch file counts as the file that it stands for |

| option | verdict |
|---|---|
| Stop appending once `fileno` is called | The client's import may have called it before the file is watched |
| Append only during each `write` | An `lseek` to the place where it is cannot be seen, and a thread's `pwrite` would append |
| Go on appending after a seek to the file's size | Tasks that each write a block at its offset would be misplaced if another wrote first |

**What is left.** A program that names both `fileno` and `pwrite` or `lseek`, and rows that a process writes after a seek to anywhere but `SEEK_END`. An error there would refuse programs that write at offsets and are right. Both are in `tests/known_issues/test_known_state.py`.

**Tests.** "offsets in another file", "descriptor from the import" and those with "arrays", in `tests/runtime/test_task_state_files.py`.

**A fourth.** A client's thread that wrote as the file was first shared passed for a seek, so the client never appended. Its place may now lie between the sizes before and after. The test is "row that comes as the file is shared".
