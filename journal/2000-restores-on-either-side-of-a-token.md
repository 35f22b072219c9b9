# Restores on either side of a token

Subject: Restarts, backups and recovery

**Found by** a model, as an operator: a backup, a token, a second backup, a restore of the newer that is abandoned, and then one of the older. While the last cluster was down the abandoned one booted. A client with the right `"replaces"` accepted it, and a key gave a second value.

**Cause.** A token gives a cluster a new id, and a backup named only the present one. So the two restores had no id in common.

**Fix.** A backup also names the ids before it, of which a store keeps eight. They go in the row that lists earlier restores, so the format is the same.

**Test.** `test_a_client_refuses_an_earlier_restore_from_across_a_token`, which fails without it.

**Still so.** Backups with over eight changes of id between them share none. That was only read.
