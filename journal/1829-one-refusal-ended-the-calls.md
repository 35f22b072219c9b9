# One refusal ended a restored cluster's calls

Subject: Restarts, backups and recovery

**Found by** a model that tested from outside. The old machines were behind a `prohibit` route for a while, or ran a trial with other credentials. The old nodes then booted within reach of the new cluster, and saved.

**Cause.** The calls ended for good at `PermissionDenied`, which both give. That was to spare production's log a line for each call from a trial.

**Fix.** The calls never end. After a refusal the leader holds an idle connection to that address, and calls again when it closes, or after 10 s.

**Cost.** A cluster whose backup is on trial logs a refused caller every few seconds.

**Test.** `test_a_restored_cluster_stops_an_old_node_whose_machine_has_run_a_trial`.
