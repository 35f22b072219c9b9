# An import removed a task's empty file

Subject: Code, files and packages

**Found by** a model, as what [1693](1693-the-new-rules-disturbed-right-programs.md) left. Each new worker's import cleared the `.done` files of earlier tasks.

**Cause.** An empty file of an unknown maker passed for the import's own flag.

**Fix.** It is judged as the import ends. If that has neither made nor touched the file, and it is still missing, it is made again and the import raises.

**What failed.** The first version refused code that names `glob` or `listdir`. Any module with `import glob` does, so a `touch()` and `unlink()` beside other workers raised in six runs of eight.

**Test.** `test_an_import_that_sweeps_a_folder_leaves_a_tasks_empty_file`.
