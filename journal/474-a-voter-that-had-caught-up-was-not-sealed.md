# A voter that had caught up was not sealed

Subject: Restarts, backups and recovery

**Found by** repeating the test of deleted stores (journal 471) under load. In one run of six, a voter's new store never got its seal. Such a store is no witness, so after a power cut a sound majority could have needed a token. 0.4.0 has the same code.

**Cause.** A replica waits to be sealed until it has applied its floor, and looked again only when the roster changed. A floor is a blank entry. If it was applied in a later batch than the last change to the roster, nothing woke the wait.

The first guess was that replication had stalled. A copy of the test that asked for the leader before each deletion passed 108 deletions, with debug logs on. Without those it failed, and a later write did not help, which a stalled replication would not explain.

**Fix.** It looks whenever Raft's metrics change, which each applied entry does.

**Test.** `test_stores_that_are_deleted_under_running_voters_are_copied_again`, now with two rounds. A copy of that loop failed 7 of 24 runs before the fix, and 0 of 48 after.
