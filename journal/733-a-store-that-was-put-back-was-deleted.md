# A store that was put back under a running node was deleted

Subject: Restarts, backups and recovery

**Found by** a model, from outside. Two voters started on empty folders, and their stores were then put back. Once the third had its token, both deleted them, with the only copies of a confirmed result.

**Cause.** A node looks for its store once, and making a new one removes whatever has that name.

**Fix.** If the folder is there by then, the node opens it, and the usual checks apply. It still does not notice the store before Raft calls for one, so the manual says to restart the node. Setting the folder aside would also have kept it, but the node would then have joined a cluster that lacks its results.

**Test.** `test_a_store_that_is_put_back_under_a_running_node_is_kept`.
