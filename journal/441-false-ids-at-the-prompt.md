# The prompt showed -1 for `os.getgid()`

Subject: Looking at values

**Found by** a model, testing 0.4.0.

**Cause.** The copy's filter refuses calls that it does not list, and Python does not check those that cannot fail.

**Fix.** Those calls are allowed. That alone would have given the copy's own ids for `getpid` and `getppid`, which are as false, so in the copy `os` gives the task's.

**Test.** `test_the_copy_shows_the_tasks_ids`.
