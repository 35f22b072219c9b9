# Every reply waited behind the client's `sys.stdout`

Subject: Workers and their processes

**Found by** a model, testing the client from outside. With stdout full, as under `| less`, no timeout fired and `timeout=0` blocked, once any task had printed. With stdout sent to a logger, a `get` under that logger's lock hung for good.

**Cause.** A task's printing is shown before its result, so one thread did both, in order, and a write has no limit.

**Fix.** Printing has its own thread. Replies still wait for it while it makes progress. They pass a stream that has taken nothing for 1 s if some wait has a timeout, and otherwise after 10 s.

One short limit for all was my first plan. But a program with no timeout and a slow reader has been promised the order, and loses nothing by waiting. The long limit is only there to end a deadlock.

Once a result has passed, the script can reach its end with text unwritten, and `shutdown` gave up on that after 2 s. It would have been a new loss, as the `get` used to wait. So `shutdown` waits for overtaken text without limit, or until Ctrl-C.

**Test.** `test_a_stuck_stdout_stops_no_timeout_and_loses_no_text`.
