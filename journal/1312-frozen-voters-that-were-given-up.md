# Frozen voters that were given up saved again

Subject: Restarts, backups and recovery

**Found by** a model's review of the tests: one that passed asserted the second value.

**How it showed.** Two voters of three were frozen, the third took the token and confirmed a result, and then it went down. The two woke, elected a leader, and gave the key another value.

**Cause.** Voters go on without a silent one if one of them never stopped, and a frozen process counted as that.

**Fix.** Each replica looks at the boot clock ten times a second, which counts a suspended machine's time too. After a gap longer than a lease it answers none of Raft's calls, so no leader can commit or read with its help.
It goes on once every other voter has answered from the same cluster, or one that never stopped. After 3 s without that, it closes its store and opens it as after a restart, which brings the usual wait, notice and token.

| option | verdict |
|---|---|
| Only refuse jobs at a leader that slept | It could replace the missing voter with a spare, and then have heard from every voter. Not built |
| End the node's life | Its tasks would end for nothing. Not built |
| Open the store again after every freeze | That checks every page, also where all wake together. Not built |
| **Hold Raft's calls, ask, and only then open it again** | Chosen |

**Cost.** If a voter is lost and not replaced, and all the others then stand still together for 2.5 s, saving waits for it or for the token.

**What is left.** A majority that is given up while it is only cut off has lost one voter from a running cluster, which must need nobody. Only a fence outside the cluster could stop it.
An entry that a majority had synced before the freeze can also be confirmed after it, as a receipt that was on its way can.

**Tests.** `test_voters_that_were_given_up_while_frozen_confirm_nothing` and `test_tasks_run_on_while_thawed_voters_wait_for_the_last`.
`test_a_majority_that_was_given_up_while_only_cut_off_saves_nothing` is expected to fail.
