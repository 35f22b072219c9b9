# A debugged script's workers outlive its `shutdown`

Subject: Front ends and debugged scripts

**Found** by a tester who read the change of journal 420 (model-made). 0.4.0 has it too.

**How it showed.** On a shared cluster, the tasks of a second `init` had the module globals that the first one's had left, and their open files were not flushed.

**Cause.** A node ends a client's workers when its channel ends. A debugged script keeps its connection and its id.

**Fix.** Its `shutdown` tells every node to drain the workers that have its id (`agent/src/scripts.rs`).

**Options.** A new id for each `init` would keep the workers apart but not end them, and the id is also the address of the script's stops. Only the nodes that the client has a channel to would miss those that ran its tasks' children.

**Test.** `test_shutdown_ends_the_scripts_workers`.
