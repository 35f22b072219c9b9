# A running client went back to the old nodes

Subject: Restarts, backups and recovery

**Found by** a model, testing from outside. A client ran through a restore, reached the new cluster and saved a key. That cluster stopped and an old node booted. The key then gave a second value, though the client's file had `"replaces"` by then.

**Cause.** A client reads its file once.

**Fix.** A gateway's welcome already names the clusters that it was restored from, and when. The client adds those to its own copy of `"replaces"`, so it refuses what the restored node's file would.

**Cost.** To go back to the old cluster, such a client must connect anew.

**Left.** A running client that never reaches the new cluster learns nothing, so the manual says to restart clients. To read the file again at each dial would cover it. That was not built, as it puts a disk's stall on the thread that keeps the connections alive.

**Test.** `test_a_client_that_runs_through_a_restore_refuses_the_old_nodes`.
