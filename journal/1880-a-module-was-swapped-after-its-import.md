# A module was swapped after tasks had imported it

Subject: Module state

**Found by** a model that tried [1552](1552-a-late-import-found-another-module.md). A task imported `rates`, the client put another folder first on `sys.path`, and later tasks had that folder's `rates`. Python keeps the first.

**Cause.** The client looked again for each module that it had not imported itself. A passing test asserted that.

**Fix.** A module to which a launched task's code leads stays, for as long as its folder is on the path. Only workers know whether the import ran, so one in a branch that no task took stays too. A file that the program writes anew is still read again, as a task that calls `reload` needs that.

**Test.** `test_a_new_folder_on_the_path_counts_until_a_task_has_imported_the_module`.
