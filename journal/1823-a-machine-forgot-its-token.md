# A machine forgot its token

Subject: Restarts, backups and recovery

**Found by** models, and left in [1311](1311-an-empty-disk-is-no-answer.md) and [1520](1520-a-former-voters-token.md). n0 took the token and confirmed a result. Its data folder was then rolled back, or exchanged for a later one of the old cluster. The old voters booted beside it, and gave the key a second value.

**Cause.** Only the store that took the token knew of it.

**Fix.** Before it confirms anything, the node writes the old cluster's id to `given-up-by-NAME.txt` beside its credential, as a founder [notes its growth](1521-a-founder-forgot-its-cluster.md). A restored node does the same.
A store of a listed cluster then counts as given up, so the other voters wait for it. Its files are not changed, and taking the line out undoes it.

**What failed.** My first build had one file for all names. Where nodes share that folder, an old majority then lost its say at once, and ran no plain tasks either. `test_voters_that_were_given_up_while_frozen_confirm_nothing` showed that.

**Left.** If that folder cannot be written, the node warns and goes on, as a recovery must not fail for it. The file is also lost if the whole machine is rolled back: see [1826](1826-what-needs-an-outside-fence.md).

**Tests.** The three `test_a_machine_remembers_...` in `tests/control/test_fences.py`. Other tests remove the file as they start a node, so that it hides nothing from them.
