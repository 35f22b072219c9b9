# A drain took the majority beside a failed store

Subject: Restarts, backups and recovery

**Found by** a model that tested from outside. One of three voters had a full disk. Another was drained and left, and nothing could be read.

**Cause.** A drain counted the voters that were up, whatever their stores.

**Fix.** The start of a drain empties the list of voters that have caught up, and each is put back once its log has that entry. A node that was told to drain stays until a majority of the others are on it. The leader also takes a stuck voter off, so `status` shows it.
`SIGTERM` does not wait for that, as its node is expected back.

**Test.** `test_a_drain_leaves_a_majority_beside_a_failed_store`.
