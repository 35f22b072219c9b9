# A replaced folder of data was no longer watched

Subject: Code, files and packages

**Found by** a model's review. Tasks on another machine read old data from `py_modules` for good, once its folder had been replaced, or after a write through `mmap`.

**Cause.** [inotify](2446-edited-data-was-old-in-a-nodes-copy.md) watches an inode and not a name, and reports no write to a map.

**Fix.** The folders above the data are watched too. Once one is moved or removed, all are watched anew and every file is looked at. A file that was open to write is read again as it is closed. For what no event tells of, a launch looks at every file's dates if none has for a second.

To watch opens, and poll a file while it is open, was not built: the kernel merges equal events, so opens and closes cannot be counted, and any reader would cause polling.

**Cost.** Three `stat` calls for each data file, at most once a second.

**Left.** A write to a map that is still open may be missed for a second, and until the map is closed if its page was dirty already.

**Test.** `tests/runtime/test_task_replaced_data.py`.
