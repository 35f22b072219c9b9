# A restored cluster missed old nodes, and its clients could not tell them

Subject: Restarts, backups and recovery

**Found by** a model that tested [1318](1318-a-restored-cluster-calls-the-old-voters.md) from outside. After the backup the only vote moved, or the folders did. The old nodes booted beside the restored cluster, and gave a key a second value.

**Cause.** The backup named only the voters of its moment, and only that cluster's id, which a move changes.

**Fix.**
- A backup names up to 32 nodes, the replicas first. A node that is called passes the call on to the voters that it knows, so those may have joined after the backup.
- The call binds any cluster that was started again from the named one. Copies of folders that have been called do not start by themselves.
- The restored node adds the old id to `"replaces"` in its cluster file. A node's welcome names its cluster and that one's origins, and a client refuses it if the file has any of them.

**Why the file names the old cluster, and not the new.** A file with the new id would be refused by the right cluster after a second restore, a ninth move or a founding anew.
**Why the node writes it, and not `restore`.** A trial of a backup often runs with production's `$HOPSTEP_CLUSTER`. The node writes only once it has seen that no old node answers.
That was not enough: a trial with its own credentials gets no answer from production, and a model that tested the fix saw it lock production's clients out. So the file must also be of the node's authority (`test_a_trial_with_its_own_credentials_leaves_productions_file_alone`).
**Why a client only refuses.** If its word stopped the old nodes, any engineer could stop a cluster.

**Left, with no fix inside the cluster.** The new cluster is down, the old nodes boot, and a client has the old file. None of them has heard anything since the backup, which is the proof of [1001](1001-nodes-that-are-given-up-cannot-be-told.md).
That is `test_old_nodes_that_boot_after_a_restore_save_nothing`.

**Tests.** `test_a_node_that_is_called_tells_voters_that_joined_after_the_backup`, `test_a_restored_cluster_stops_old_nodes_that_moved_after_the_backup`, `test_a_client_with_the_restored_clusters_file_refuses_the_old_nodes`.
