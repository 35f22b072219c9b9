# Every voter was rolled back, and a key ran again

Subject: Restarts, backups and recovery

**Found by** a model's review of the manual, which admitted it and had no test.

**Cause.** The voters compared only their stores. Their [notes](1000-what-a-disk-cannot-say-of-itself.md) showed that all had gone back, but those only spared a wait, and never caused one.

**Fix.** If a majority's notes name an entry that no store has, saving waits for a later disk or the token. One voter's note is not enough, as its last entry may never have been committed.
An only voter goes on as before: it has no other disk to wait for.

**What needs a fence outside the cluster.** In each of these, the nodes that are up have the same disks, memories and messages as in a run in which they must save with no operator.

| fault | the run that it looks like | expected failure |
|---|---|---|
| Every voter is rolled back, and reboots | A power cut at the time of the snapshot | `test_voters_that_are_all_rolled_back_and_reboot_give_no_second_value` |
| A token gives up a majority that is only cut off | The loss of one voter from a running cluster | `test_a_majority_that_was_given_up_while_only_cut_off_saves_nothing` |
| A voter's memory is rolled back with its disk | Its process was killed at the time of the snapshot | `test_a_voter_that_is_rolled_back_with_its_memory_does_not_go_on_with_one_behind` |

**Test.** `test_a_token_after_a_rollback_of_every_voter_spares_the_tasks_beside_a_lost_job`.
