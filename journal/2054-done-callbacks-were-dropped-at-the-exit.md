# Done-callbacks were dropped as the script ended

**Found by** a model that tested the client with ordinary programs. A script waited for eight futures and ended. One of their eight callbacks had saved its row, and the exit code was 0.

**Cause.** Callbacks run on a native thread, for which nothing waited.

**Fix.** A client's exit waits for the callbacks that are due, before the program's own exit handlers and again after its threads. It does not wait for unfinished futures, or for callbacks that those callbacks add. A forked child forgets its parent's.

**Cost.** A callback that never returns now holds up the exit, as it does with an executor.

**Test.** `test_the_callbacks_of_finished_futures_run_before_the_exit`.
