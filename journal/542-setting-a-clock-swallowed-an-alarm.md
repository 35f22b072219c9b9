# Setting a marked task's clock swallowed its alarm

Subject: Holds, timeouts and races

**Found by** a model, when `test_a_signal_handlers_exception_reaches_the_task` failed once on 3.12. A marked task that launches in a loop ran on past its alarm, with no breakpoint.
A script that notes where each lost handler ran lost 2 alarms of 1,200, twice, all in `_paced.install`.

**Cause.** Since [390](390-thread-timeouts-in-a-pause.md), that function was called each time the task's clock was set, to catch a late uvloop. It is Python, so a pending handler can run in it, and its error was dropped. A cancel could be too.

**Fix.** It runs once in a process. uvloop now has [its own hook](538-a-late-uvloop.md).

**A wrong guess** was that the new reading of 3.12's frames had missed the handler's arguments.

**What is left,** by reading. That one call can come while a task runs, if it is attached to.

**Test.** `test_a_marked_task_runs_none_of_hopsteps_python_as_its_clock_is_set`.
