# One machine's backup passed for a restore of the whole cluster

Subject: Restarts, backups and recovery

**Found by** a model, testing [301](301-starting-again-from-one-store.md). A folder was copied while its node was the only voter, and the cluster then grew. Restored with no join list while the others were down, it served as a cluster of its own.

**Cause.** "Every voter answers with a copy" was taken for an operator's decision to go back. With one voter, that is also the routine repair of one machine.

**Fix.** Such a copy starts by itself only if another node of the cluster answers too, or under `hopstep up`, which has all the folders. Otherwise it waits, and prints the token for `--accept-data-loss`.

| option | verdict |
|---|---|
| The token for every restore or move | Putting a copy on every voter is already deliberate, and no fault does it. It would also stop a cluster after `chown -R` |
| The token for copies of 0.4.0's stores too | Copying the folder to a new machine is a way to upgrade. Those have no stamp, and start as they did |

**Cost.** A single node that is started with `hopstep node` needs the token once after its folder is copied, or changed by `chown -R` or `chmod -R` while it is stopped. [314](314-a-lone-node-after-chown.md) ends the second.

**Test.** `test_a_lone_voters_copy_with_no_join_list_needs_an_operator`.
