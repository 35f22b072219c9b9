# Three more ways in which abandoned nodes save again (open)

Subject: Restarts, backups and recovery

**Found by** a model, as an operator. In each a confirmed key gave a second value to a client whose cluster file was as the manual asked. 842785cd has all three. Each passes with its trigger left out.

No fix was built, and the last column is reasoned. The manual now gives the safe step, which is no fix.

| how it shows | cause | test | why it is left |
|---|---|---|---|
| The operator goes back to the old cluster. The abandoned restore boots, stops it and takes its clients | Going back only removes `"replaces"`. Nothing records it, so the restore is still the successor | `test_an_abandoned_restore_leaves_the_cluster_that_was_gone_back_to` | To the old cluster this is the very case that the restore's call is for. It would need a command that stores the decision |
| One restored folder is copied, and started on two machines in turn | Both have one time of restore, so neither is the earlier | `test_a_client_refuses_an_abandoned_copy_of_its_restored_folder` | To take the time at the first start let [an abandoned folder become the later one](2001-a-restore-whose-clock-was-ahead.md) |
| The old cluster takes nine tokens after the backup, and boots after the restore. With eight the client refuses it | A store keeps eight earlier ids, so the backup's is gone | `test_a_client_refuses_old_nodes_that_took_nine_tokens_since_the_backup` | A larger number only moves the limit. To keep the first id for ever changes what is stored |

The manual's own step led to the first: it said only to remove the entries.
