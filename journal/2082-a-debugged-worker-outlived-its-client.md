# A debugged task's worker outlived its client

Subject: Attach, catch and a session's life

**Found by** a model, testing from outside. A caught task had locked a file and written a row. Ten seconds after its client had ended the row was not there, and the next run, which nobody debugged, failed on the lock.

**Cause.** A client's end drained only that client's lane. A marked or caught task's worker is in its session's.

**Fix.** `drain_lane` also takes the client's workers in sessions' lanes, as a debugged script's `shutdown` did already. A paused task keeps its worker until it ends.

**Tried.** A client was killed beside four kinds of stop, and each could still be read and resumed. After a catch at a task's entry, in a process of its own, the worker ended only 15 s after the kill. That is not traced.

**Cost.** A node goes through its workers for each channel that it loses. That was not timed.

**Test.** `test_a_caught_tasks_worker_ends_with_its_client_and_flushes_its_files`.
