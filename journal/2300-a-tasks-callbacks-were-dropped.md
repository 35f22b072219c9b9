# A task's done-callbacks were dropped as its process ended

Subject: Refs and large values

**Found by** a model that tested the client with ordinary programs. A task waited for eight futures and returned, and the script ended. None of the eight callbacks had saved its row, and nothing said so.

**Cause.** Only a client's exit waited for callbacks.

**Fix.** A worker waits for those that are due, before it joins its threads and again after. A stopping node gives it 5 s in all, so a client's two waits of 3 s could cost it its exit handlers. Its two waits share 3 s.

**Cost.** A worker with a callback that never returns ends 3 s later. One such `shutdown` of an embedded cluster took 3.1 s, and 0.2 s before. Callbacks that need longer are still cut off, with a line on stderr.

**Tests.** `test_a_tasks_callbacks_run_before_its_process_ends`. `test_a_callback_that_never_returns_leaves_time_for_a_workers_exit_handlers` guards the limit, and passes without the fix too.

**A new bug,** which another model found: slow callbacks leave an exit handler only 2 s on a stopping node, so a flush of 2.5 s is cut off. A shorter wait would lose callbacks' rows in its place. The fix is kept, as the old bug took any callback, and this one takes slow ones beside a slow handler. `test_slow_callbacks_leave_an_exit_handler_half_of_its_time` is expected to fail.
