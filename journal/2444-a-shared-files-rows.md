# Three more ways to lose a shared file's rows

Subject: Code, files and packages

**Found by** models, as what earlier fixes left.

## Printed rows were torn

[1868](1868-printed-rows-were-torn.md) cut a full buffer at its last line break, which tore rows that begin with one, and UTF-16. Its weak reference was also dead by the last flush.

| option | verdict |
|---|---|
| Wrap the text file's `write` | A strong reference would keep a dropped file open, and a weak one dies in `open(...).write(...)`. Not built |
| Flush at a line's end once the buffer is half full | It would split records of several lines that fit before. Not built |
| **Hold whole writes before the buffer, and flush only after one that ends a line** | Built |

The text file passes each write through. They are held up to 8 KiB, as before, and then until one ends with a line break, or they reach 1 MiB. No write is ever cut. A `print` of two values to such a file took 1.4 µs against 0.8, on a busy machine and a development build. It is done for the files that imports keep open, which are one object in the plain call. A file that each task opens for itself is as it is for threads that each open it.

## A seek from `tell()`

A task's position in an import's `"r+"` file is its worker's. Only a seek to exactly that place was refused. Now, once a task has asked for a position that it did not choose, only a seek from the end counts as a choice.

To refuse every such file that an import leaves open would have been simpler, but the manual offers it for writing at offsets. To ask each task for a new choice was tried on paper: a seek within the buffer never reaches the file, so right programs would raise at random.

## Two first workers in one instant

[1374](1374-two-first-workers-emptied-one-file.md) looked at the file and then opened it, and looked again before the first write. Another worker could come between. Each pair is now made under a lock on the folder, as one on the file would meet the program's own. A worker gives that lock up for lost after 2 s. With no buffer, the second always gets a scratch file.

**Tests.** `test_a_shared_files_buffer_writes_only_whole_lines` and the one after it, and the last four of `tests/runtime/test_task_state_rivals.py`.
