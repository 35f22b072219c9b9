# A debugged script's `os.setpgrp()` raises

Subject: Front ends and debugged scripts

**Found** by a tester who read the change of journal 421 (model-made). It was new, and never released.

**Cause.** That change gave the script a session of its own, to keep Ctrl-C from it and still let it read the terminal. A session's leader may not call `setpgid`.

**Fix.** The script gets only a process group, and gives up its controlling terminal with `TIOCNOTTY`. That has both effects.

**Options.** A second fork, so that the script is in a new session and not its leader, needs a process in between to pass on signals and the exit status. Wrapping `os.setpgrp` would be sent to tasks, as a patch to a library.

**Test.** `test_a_script_can_lead_its_process_group`.
