# A store knew only one ancestor

Subject: Restarts, backups and recovery

**Found by** a model, testing from outside. A majority was given up with a token, and the new cluster's folders were later moved. The old voters then booted, took the live nodes for strangers, and served beside them: one key had two results.
A node that was off through two restores was refused for the same reason.

**Cause.** Each restart from a copy makes a new cluster id, and a store recorded only the one before.

**Fix.** It records eight, each with the last entry that was taken over. A later restart from a shorter log lowers those. The seven are a new fact of the store, which an older store simply lacks.

Keeping only the first cluster's id was the other option. It would show that two clusters are related, but not which came later, or whether a store holds something that was left out.

**Limit.** A store that is more than eight restarts old is a stranger again. A fixed number keeps a floor a small value that is copied.

**Tests.** In `tests/control/test_shortages.py`: `test_a_majority_that_was_given_up_stays_down_beside_a_cluster_that_has_moved` and `test_a_node_that_was_off_through_two_restores_joins`.

**Not changed.** The same tester started an original beside a trial of its backup, with the same credentials and addresses. The original was given up, and needed a token. Nothing tells that from a restore whose old disks come back, which must not serve. No store is lost, and the manual says so.
