# One stale voter took the cluster over, and the real voters deleted their stores

Subject: Restarts, backups and recovery

**Found by** models testing 0.4.0 from outside, in three separate ways. Ten nodes; one voter is off; the other first voters get a routine restart; then all restart, a
little apart. Every saved result was gone, keys ran again, and the five real stores had been deleted. No disk was lost or changed.

**Cause.** With no leader, recovery accepted "every voter of the newest log that I have heard of has answered" as proof. A voter that had handed on its vote has
no store, and answered just as a wiped disk does. So one old store and four such answers were "all the voters". The real voters then joined that group, which did not list them, and
a replica that is not listed deleted its store. A founder's copy from when it was alone won in the same way, and a stale voter that came back to a running cluster started stray replicas
that kept everybody from joining.

**Fix.** Only a sealed store is a witness (`replica/verdict.rs`). The group restarts when sealed stores answer for a majority of the voters in the newest sealed log, in both halves of a joint
membership. A replaced set of voters can never pass that: a majority of it took part in the change, so each of those holds the change or has no store. Empty and copied stores get a floor only from a leader.

That needed four more things, or sound clusters would have waited for ever or lost a copy.

| change | why |
|---|---|
| The founder is sealed before its first entry, and a learner is promoted or called ready only once it is sealed | Otherwise a power cut just after `up` finds no sealed majority |
| Every node records its cluster's id and the entry that made the present voters, and says so when asked | A log that lacks an entry that any node knows to be committed never wins by itself |
| A store is deleted only when the roster is at least as new as its own log, and the voters are complete | A lagging roster could dismiss a replica that Raft had added again |
| A node that is no longer a replica sends joiners to the leader that its heartbeats name | Its open store knows no leader |

| option | verdict |
|---|---|
| A tombstone where a store was deleted | Earlier releases wrote none, and a wipe erases it. The recorded entry is a tombstone of sorts, but only ever adds a reason to wait |
| Never delete a store | Not needed for safety, and each former voter would keep up to 8 GiB |
| Always wait for every voter | A power cut with one dead machine would need an operator |

**Cost.** A lost majority now needs [an operator](301-starting-again-from-one-store.md). A majority that restarts without some voter waits 15 s for it, not 3 ([303](303-copies-and-rollbacks.md)).

**Tests.** `tests/control/test_recovery.py`: the two tests of a stale voter, and that of a founder's copy.
