# An idle process is killed before its exit handlers end

Subject: Workers and their processes

**Found** by a tester who read the fix for leftover threads (model-made). It was new, and never released.

**How it showed.** Another client's task filled a node's memory. An idle process was told to exit, and was killed before its `atexit` flush of 0.4 s had ended, in 7 runs of 8.

**Cause.** A node that is short of memory kills a process that has been exiting for a second. That second was counted from its last task, so an idle one had none of it.

**Fix.** It counts from the order to exit.

**Left.** A handler that needs more than a second is still cut short while the node has no memory left.

**Test.** `test_an_idle_process_runs_its_exit_handler_when_memory_runs_short`.
