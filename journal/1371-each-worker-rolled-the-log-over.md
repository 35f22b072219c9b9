# Each worker rolled the log over

Subject: Code, files and packages

**Found by** a model that ran programs with plain calls and with tasks. 0.5.0 has it.

**How it showed.** A module called `doRollover()`, to have a log for each run. With `backupCount=2` and five workers, three of six records were in no file.

**Cause.** The guard excused whatever `logging` removed or renamed, on the belief that rotation keeps rows. It deletes the oldest file.

**Fix.** Only a rollover that a record causes is excused. One that a repeated import or set-up asks for does nothing, so the worker appends to the client's log.

To raise `StateError` would have been two lines, but the program is an ordinary one and has a right answer. An audit hook cannot skip a call, so the two handlers' method is wrapped, in programs that mention it. Any other way of rotating meets the guard, and raises.

With `delay=True` the new log may not exist yet, and a second rollover would still delete an earlier run's. So an import that the client has had never rolls over on its machine, whatever the file's state.

**Test.** `test_a_log_is_rolled_over_once_for_each_run`.
