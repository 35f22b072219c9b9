# A revocation that no machine has

Subject: Restarts, backups and recovery

**Found by** a model, and left in [1349](1349-a-restore-undid-a-revocation.md). A credential is revoked after a backup, which is then restored on machines with no `revoked.txt`. It works again.

**The attempt.** I built a restored node that refuses to start with no such file, and ran three restores.

| the new machine has | outcome |
|---|---|
| No file, and the credential was revoked | It refuses to start, rightly |
| No file, and nothing was ever revoked | It refuses too, so the manual's own restore fails |
| A file from before that revocation, as in a machine image | It starts, and the credential works |

So it stops ordinary restores, and mends only a cluster's first revocation. It is not in the product.

**Why no rule can tell.** The backup and the new machines are the same bytes whether or not the revocation happened. So they refuse that credential in both runs or in neither.
To refuse every earlier credential is to make new ones, which `up` does and any operator can. Forcing that would cost the other fence: a restored cluster stops the old nodes only by [calls](1318-a-restored-cluster-calls-the-old-voters.md) that the old authority vouches for.
To keep the authority and ask an operator which credentials hold does not do either, as the revoked one may be an operator's.

**Test.** `test_a_revocation_outlasts_a_restore_on_new_machines` is expected to fail.
