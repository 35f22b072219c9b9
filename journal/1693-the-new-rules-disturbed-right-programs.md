# The new rules disturbed right programs

Subject: Code, files and packages

**Found by** a model that compared plain calls with tasks, before and after entries 1680 to 1685. Where they differ, this entry holds.

| how it showed | cause | fix |
|---|---|---|
| A handler's merge was dropped if it came to `[]`, or to what the import had read | It was taken for an old copy after a comparison. Contents cannot tell the two apart | A handler that has read the file, and may have news, always saves. The other's version is kept aside. So one that only compares, beside a memo, displaces the client's version again, but no longer destroys it |
| An import's handler left its tasks' lock files and part files | The client's handler does not know names that tasks have noted | If tasks have changed their modules' data, only an `rmtree` of a folder that they did not make is passed over. A clean-up by `glob` then still runs early |
| An import's `unlink()` and `touch()` of a flag raised, in either order | Only an earlier `open` excused an empty file | An empty file is spared only if the client has it open or made it by other code, or from `rmtree`. Tasks' empty files can again be removed by name |
| A rollover hung | Its lock was on the folder, which the program or a nested rollover held | It locks the log itself, and waits 5 s at most |
| A task's `seek(0)` and `write` raised | A buffer's own `tell` counted as the program's | Only the program's counts |

**Tests.** `tests/runtime/test_task_state_rows.py`.
