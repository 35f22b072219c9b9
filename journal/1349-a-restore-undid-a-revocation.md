# A restore undid a revocation

Subject: Operating and security

**How it showed.** A model-made review of the manual listed it: a credential that was revoked after a backup worked again after the restore.

**Cause.** Revocations were only in the store, which can go back while the credentials stay.

**Fix.** The command and each node also keep `revoked.txt` beside their credentials. A node bars what its file lists before it serves anyone, and stores it again.

**What failed.** With bare names in the file, new credentials in the same folder were born revoked, as a second tester found. Each line now names its authority.

**Still open.** New machines that get `node.pem` without that file have no record of it at all: `test_a_revocation_outlasts_a_restore_on_new_machines`.

**Test.** In `tests/cluster/test_roles_hold.py`: `test_a_credential_that_was_revoked_after_the_backup_stays_revoked`.
