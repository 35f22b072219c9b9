# Done-callbacks were dropped as the script ended

Subject: Refs and large values

**Found by** a model that tested the client with ordinary programs. A script waited for eight futures and ended. One of their eight callbacks had saved its row, and the exit code was 0.

**Cause.** Callbacks run on a native thread, for which nothing waited.

**Fix.** A client's exit waits for the callbacks that are due, before the program's own exit handlers and again after its threads. It does not wait for unfinished futures, or for callbacks that those callbacks add. A forked child forgets its parent's.

**What failed.** At first the wait had no limit, as with an executor. Another model's scripts then never ended: a callback waited for room in a queue that the script no longer read, or for an unfinished future. Each of the two waits now lasts at most 3 s.

**Cost.** Such a script ends 6 s later. Callbacks that need longer are still cut off, but the client says so on stderr. Its exit code does not change.

**Left.** A future finishes a little after its ref, so a script that waits only with `hopstep.get` can still lose callbacks in silence: `test_the_callbacks_of_finished_refs_run_before_the_exit`. No fix was tried.

**Tests.** `test_the_callbacks_of_finished_futures_run_before_the_exit` and `test_a_script_ends_and_says_so_though_a_callback_waits`.
