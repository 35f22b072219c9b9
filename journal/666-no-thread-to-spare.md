# A node with no thread to spare crashed

Subject: Workers and their processes

**Found by** a model, testing from outside, first when its host ran out of process ids. Under a limit such as systemd's `TasksMax`, one task started threads until it got no more. The node's first large value then ended it with a panic.

**Cause.** The thread that writes values to files was started at its first use, by a call that panics.

**The same elsewhere.** tokio ends a thread of its blocking pool after 10 s unused, and panics if it then needs one and can start none. Name look-ups go through such a pool. That was read, not seen. The store's disk work does too, but the test's voter saved its result after 12 s with no thread to spare.

**Fix.** With no thread, a value is written in place. The pool for look-ups keeps its threads, as tokio queues work for one that it has.

**Cost.** A few idle threads. While none can be started, a large value holds up the node's turn.

**Test.** `tests/runtime/test_task_threads_run_out.py`, which needs root.
