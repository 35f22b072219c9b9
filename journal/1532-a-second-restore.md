# A second restore did not stop the first

Subject: Restarts, backups and recovery

**Found by** a model that tested the operator's commands from outside. One backup was restored in place, and then on other machines. The first machines booted beside the newest cluster, and gave a key a second value.

**Cause.** The calls named only the cluster that was backed up. The first restore had another id, and no origin in common with it.

**Fix.** A store keeps the ids of all the clusters that it was restored from, and the time of its last restore. A call carries both, and also stops a store that was restored earlier from any of them. It goes to the join list too.

The time is the wall clock's, as two restores of one file share nothing else. Without an order, whichever called first would stop the other.

**Not built.** A newer cluster that is called could call back. But a trial that sat at one of the old addresses would then stop a production cluster that it had never been able to see.

**Left.** `"replaces"` cannot name the first restore, whose id the second never learns. So only the calls stop it.

**Test.** `test_a_second_restore_of_a_backup_stops_the_first`.
