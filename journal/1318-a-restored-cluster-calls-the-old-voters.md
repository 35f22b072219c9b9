# A restored cluster calls the old voters

Subject: Restarts, backups and recovery

**Found by** a model's test from outside, and called unfixable in [1001](1001-nodes-that-are-given-up-cannot-be-told.md).

**How it showed.** A backup was restored on another machine, which confirmed a result. The old nodes booted, and gave the key another value.

**Cause.** A backup did not say which cluster it came from, so nothing could tell the old nodes. 1001's argument assumes that no message reaches them, which is so only while the new cluster is down or out of reach.

**Fix.**
- A backup has one more row, with its cluster's id and its replicas' addresses. It is restored and replicated as any other.
- The restored cluster's leader calls each address twice a second. A node of that very cluster marks its store as given up, on disk, and needs a token from then on.
- After a full stop the voters wait a second before they go on, so that the call comes first.
- A restored node does not start while an old voter answers. Otherwise a trial of a backup with production's credentials would stop production.

**Cost.** A restart of a whole cluster takes a second longer. The calls never end, unless an address refuses the credential or is a member's.
A trial with production's credentials that starts while production is down does stop it, until it is given a token.

**What is left.** Old nodes that boot while the new cluster is down, that are at new addresses, or that the call takes over a second to reach. Earlier releases' backups lack the row, and a backup of a restored cluster names only that cluster.
A model that tested the fix found two more: the votes moved after the backup, or the folders did, which gives the cluster a new id. Left to try: call every member in turn, and stop any cluster that descends from the named one.
`test_a_restored_cluster_stops_old_nodes_that_moved_after_the_backup` is expected to fail.
A fix is also left to try for clients: a cluster file that names the cluster's id. `restore` writes no cluster file today.

**Tests.** `test_a_restored_cluster_stops_old_nodes_that_boot_and_spares_a_running_cluster`. `test_old_nodes_that_boot_after_a_restore_save_nothing` now has the new cluster down, and is expected to fail.
