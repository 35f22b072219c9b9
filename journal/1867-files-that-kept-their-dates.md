# An import removed files that had kept their old dates

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. The client moved a folder into `work`, and a worker's `rmtree(work)` removed the only copy.

**Cause.** A file that the client had not listed counted as this run's only by its time of writing.

**Fix.** Its time of status counts too, and so does that of any folder above it which has been moved. `rmtree` is judged whole before it removes anything, so one new file saves the old ones beside it. What came during the import itself does not count, as its own `tar` may have unpacked that.

**Left.** A moved folder no longer shows its move once an entry has been removed from it. Set-ups and exit handlers still go by the time of writing.

**Test.** `test_an_import_leaves_an_old_file_that_this_run_has_moved`.
