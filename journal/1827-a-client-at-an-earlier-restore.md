# A client saved at an earlier restore

Subject: Restarts, backups and recovery

**Found by** a model, and left in [1532](1532-a-second-restore.md). One backup was restored twice. While the second cluster was down, a client with its file saved at the first.

**Cause.** `"replaces"` named only the cluster that was backed up. I had taken it that the first restore's id was needed, which the second never learns.

**Fix.** The entry is now `ID@TIME`. A node's welcome says which clusters its own was restored from, and when. The client applies the very rule that the calls do: it refuses any earlier restore of that id, and follows a later one.

**Limit.** The order is that of the two commands' wall clocks. A restore of a restored cluster's backup always counts as later than that one.

**Test.** `test_a_client_refuses_an_earlier_restore_and_follows_a_later_one`.
