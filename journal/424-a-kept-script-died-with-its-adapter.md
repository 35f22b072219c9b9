# A script that was kept died with its editor's adapter

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0. After `disconnect` with `terminateDebuggee: false` it ended the adapter, as an editor may, and the script never finished.

**Cause.** The script writes to the adapter's pipes, and may use its cluster.

**Fix.** Before it answers such a request, the adapter ignores `SIGTERM`, `SIGHUP` and `SIGINT`. It ends when the script does. Handing the pipes and the cluster to another process
would survive `SIGKILL` too, and was not tried.

**Test.** `test_a_script_that_is_kept_outlasts_the_end_of_its_editor`.
