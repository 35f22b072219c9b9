# A fork server chose its workers' temporary folder

Subject: Code, files and packages

**Found by** a model. A `TMPDIR` that was set below the imports was ignored once a library was preloaded.

**Cause.** The server calls `tempfile.gettempdir()` before an import, and `tempfile` keeps the answer.

**Fix.** The server forgets it after the import, unless the library has set another.

**Test.** `test_a_task_has_its_temporary_folder_beside_a_preloaded_library`.
