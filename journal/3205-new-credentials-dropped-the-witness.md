# New credentials dropped the witness, and none was the default

Subject: Restarts, backups and recovery

**Found by** a model tester. New credentials that named no witness took it off the cluster, and old copies of the folders then gave a key a second value. Eleven known losses also needed only that nobody had named one.

**Cause.** The store's witness counts only under the credentials that named it, so that [a trial leaves it alone](2460-a-witness-outside-the-cluster.md). Nothing told a trial from the cluster itself.

**Fix.** `credentials create` refuses a list of several hosts without `--witness` or `--no-witness`. And a leader with new credentials keeps the store's witness if one of these holds:

- The cluster has never been started again by a token, a move or a restore.
- It has made a stamp since then. The first version lacked this, and a model tester had it drop a witness that was not yet mounted.
- The witness lists its id. A copy or a restore has another.
- The witness lists these credentials, as it does once the real cluster has used them.

Otherwise it logs that it has none. A trial on clones of the volumes looks like the cluster itself, so `--no-witness` is stored in the cluster file, and outranks them all.

To refuse to start was simpler, but would have stopped every trial that follows the manual.

**Not tried:** a witness on NFS. The kernel of the machines that ran the tests has no NFS client.

**Tests.** `tests/control/test_witness_guards.py`.
