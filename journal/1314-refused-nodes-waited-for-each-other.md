# Two refused nodes waited for each other

Subject: Restarts, backups and recovery

**Found by** a model, with seed 100001 of `store_run.py` ([1000](1000-what-a-disk-cannot-say-of-itself.md)).

**How it showed.** A token left out two voters with later entries. Both logged their refusal, and neither exited.

**Cause.** A node gave up only when every node on its join list had refused it, and each was on the other's list.

**Fix.** One listed node's word that the cluster went on from an older log is final. Other refusals still need every listed node, as a stale address may lead to a stranger's cluster.

**Test.** `test_nodes_that_were_left_behind_exit_though_they_list_each_other`.
