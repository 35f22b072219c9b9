# Starting again from one store

Subject: Restarts, backups and recovery

**Found by** models testing 0.4.0. The manual's steps for a lost majority (start the missing names on empty folders) hung if the survivor had never stopped, and `up` then advised removing the
folder. When they did work, they lost results with no word. After a restore of the voters, the nodes that had run on ignored all news, revocations included, until the log had grown past their own.

**Cause.** Only a node that had just started ran recovery. And a group that had gone back in time kept its cluster's id, so nobody could tell the two histories apart.

**Fix.** Going on without a sealed majority is a decision, and makes a new cluster. With `--accept-data-loss=TOKEN`, the node with the newest log writes, in one commit, a new id, the old id with its last
entry, and a membership in which it is the only voter. The group then grows as a new one does. A node of the old cluster may follow if its operator's join list leads there, and its log does not reach past that
entry. Otherwise it is refused, and keeps its store. A running node with no lease that finds another cluster on its join list ends its life, so that the next one can follow.

| option | verdict |
|---|---|
| Keep the voters, wait until each name answers even if empty, and send all of them the new id with a floor | The first design. A crash half way leaves two ids, and each repair of that needed more state. It also needs machines for all the lost names, and cannot shrink a cluster |
| **One voter, written in one commit** | Chosen. Results are on one disk until the others have caught up, as after founding |
| The cluster's id as the token | If the option is given when it turns out not to be needed, and stays in a unit file, it acts at the next staggered boot. The token is a hash of the id and the log's last entry |
| Let a running survivor go on by itself | It may have lagged |
| Tell the histories apart by log index | Fails once the new log is the longer |

**One case needs no option**: every voter answers with a copy, every address on the join list answers, and no node has seen a later entry. No fault does that; an operator has moved or restored the whole cluster, which
earlier manuals allowed, and the folders in `tests/stored` are such copies. The first design asked for the option here too. It would be the stricter rule: a whole restore does lack what was saved after the backup, and
a copy of a one-voter cluster with no join list cannot know that the cluster later grew. Such a start also takes a new id, so it never overwrites a later store.

**A mistake of mine**, which a model found in testing this: I asked "is there a sealed majority?" before "has the cluster been started again?". So when the missing voters did turn up, they ran the old cluster beside the new.
Now they wait if a node of the new one answers on their join list, or under a name that no node of theirs answers to. If the new cluster is silent then, nothing can tell them.

**Cost.** A moved cluster starts 3 s later. A script that relied on empty folders to recover must now give the option.

**Tests.** `tests/control/test_recovery.py`: the survivor, the store that is refused and kept, the nodes that ran through a restore, and each block of `docs/recovery.md` as it is written.

**One token acted on two survivors,** as a model found by testing. It named only the cluster and the last entry, so a second survivor with the same log and the same command line started a second cluster. It now names the node too.
A copy of the named node's store from before the recovery still fits it. The test is `test_a_survivors_token_does_nothing_on_another_with_the_same_log`.
