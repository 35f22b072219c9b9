# Reading an array's item crashed the paused task

Subject: Looking at values

**Found by** a model, testing 0.4.0. `prices[0]`, on an array over a `SharedMemory` that the task had closed, killed the worker with `SIGSEGV`.

**Cause.** Any exact `ndarray` was read in place. numpy does not keep such a buffer from being closed.

**Fix.** Only if its chain of bases ends in memory of numpy's, of hopstep's, or of `bytes` or a `bytearray`. Others are read in the copy, so a catch cannot judge the items of an array
over a mapped file or over Arrow's memory.

**Tests.** `test_an_array_over_memory_that_has_gone_does_not_crash_its_task`, and the one after it, which guards arguments.
