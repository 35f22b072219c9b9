# A child with chosen variables acted as the operator

Subject: Restarts, backups and recovery

**Found by** a model that tested [1346](1346-a-tasks-pool-acted-as-the-operator.md). A task gave its subprocess `$HOPSTEP_CLUSTER` and little else, and two users shared a key.

**Cause.** Only a variable said whose the process was.

**Fix.** A worker also keeps an empty memory file open, whose name has its user and its cluster's authority. A process that lacks the variable looks for that among its ancestors' descriptors.
Their `environ` would not do: it is as it was at their start, before a worker has a user.

**Left.** A daemon that has dropped both the variable and its parent is not recognised. This still guards against accidents only.

**Test.** `test_a_child_with_chosen_variables_is_not_the_operator`.

## A revocation after the backup

`test_a_revocation_outlasts_a_restore_on_new_machines` stays an expected failure. There the store and every `revoked.txt` are gone, so the new cluster's inputs are the same whether or not the credential was revoked.
Only refusing every earlier credential would end it, which is what [new credentials](../docs/security.md#credentials) do. As a default, that would lock out every client after each restore.
