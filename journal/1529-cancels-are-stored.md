# A cancel is kept for the client that missed it

Subject: Restarts, backups and recovery

**Found by** models that tested [1350](1350-a-cancelled-job-ran-again.md). A cancelled job ran again on a node that had started since, or after `--user`. After a minute's absence no node knew of the client, so the command did not even warn.

**Cause.** Only the nodes' memories had the cancel, and only for work that they knew of.

| option | verdict |
|---|---|
| Nodes tell each joiner | Lost when all restart |
| Store the jobs' ids, for nodes to refuse | After a minute nobody knows them, and some never left the client |
| **Store the order, and have the client obey it** | Chosen |

**Fix.** The voters keep the latest 1,024 orders: each `--user` and `--client`, and each job's whose client was silent. A gateway shows them in its welcome, before the client can send it a task, and passes later ones on.

Three things keep an old order from ending new jobs. A client ignores those in its first welcome, and one that it has obeyed directly.
It also ignores one that is dated before its own start, since its first gateway may have been in an interim group, which has no orders.

**Cost.** A new kind of log entry. `--user` and `--client` fail if the voters do not store the order. A client that was away also loses the jobs that it began meanwhile.

**Tests.** `test_a_cancelled_job_stays_so_when_its_client_finds_only_restarted_nodes`, `test_a_stored_cancel_spares_later_jobs_when_their_client_changes_gateway`.
