# Results expired while the witness was away

Subject: Saved jobs and their store

**Found by** a model tester. The witness was away, or refused the cluster, for the rest of a result's retention. The result was deleted while nobody could read it, and its key ran again.

**Cause.** The leader's sweep wound the group's clock whenever it had a majority.

**Fix.** It skips its turn while the roster says that saving waits. The clock then stops within 1.5 s, and with it the deadlines of jobs that change owner.

**Test.** `test_no_result_expires_while_the_witness_is_away`.
