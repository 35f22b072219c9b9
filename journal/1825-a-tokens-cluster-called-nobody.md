# A token's cluster called nobody

Subject: Restarts, backups and recovery

**Found by** a model's reading. The manual said that given-up voters save only while the new cluster is down or out of reach.

**How it showed.** An old disk of n0 took the token on another machine, and that cluster ran on. The three voters booted within its reach, and saved as a second cluster for good.

**Cause.** Only the old cluster called, and only its own absent nodes. None was absent.

**Fix.** Each replica already asks the absent nodes on its join list, and its absent voters. If one answers from a cluster that its own was started again from, it now tells that node, which tells its voters. It asks twice a second, so the call comes within the second that voters wait after a stop.
Other remembered addresses are not called, or a trial of a copy would stop its original.

**Test.** `test_a_cluster_from_a_replaced_disk_stops_the_voters_that_it_gave_up`.
