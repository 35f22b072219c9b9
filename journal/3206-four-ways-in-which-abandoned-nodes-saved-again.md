# Four ways in which abandoned nodes saved again

Subject: Restarts, backups and recovery

Models found these as operators. [2261](2261-three-more-ways-back-after-a-restore.md) left two of them open. Each gave a key a second value.

| how it showed | cause | fix |
|---|---|---|
| A running client saved on the old nodes after its file had got `"replaces"` | It read the file once | It reads the entries again whenever a node welcomes it |
| A client accepted old nodes that had taken nine tokens since the backup | A store keeps eight earlier ids | The last of the eight is now the cluster's first, for ever. Every backup names that |
| The operator went back to the old cluster, and the abandoned restore booted and stopped it | Going back left no record | Each restored node notes that its file has `"replaces"`, and does not start once that file lacks it |
| With a witness, a restore that was never started took it over from a later one | A restore claims the witness at its first start | A restore that answers a client notes in the witness when it was made. An earlier one then needs the token |

For the third, 2261 proposed a command. But the manual's step for going back is already to remove the entries, and an operator who forgets to move the folders would forget a command too. It helps only if the entries are removed from the restored nodes' own files.
A model tester broke the first version twice. Only the first node had the note, so the others went on once it had lost its vote. And the check took the clusters' ids from the store, so a node that was cut off while it fetched one never started again. The note now has the ids.
For the fourth, the order of the clocks alone failed on paper: a test has an earlier restore rightly take over from a later one that nobody used. A clock that is behind costs a token. One that is ahead still wins.

## What is left, and why

These are reasoned, and none was built.

- **A witness that is rolled back with the cluster.** Every byte that a node can read is then as after a power cut at the time of the snapshot, which must need nobody. No rule can tell them apart.
- **A token that is abandoned before it reaches the witness.** Its cluster never saw the mark, so it cannot tell results from before the token, which it may give up, from later ones. To ask for a second token whenever the mark is unknown would end that, but would make every token that gives up a result need two.
- **A token takes an empty mount point for a new witness.** To ask for an empty `mark/` in it would tell them apart. That changes the documented step, and the first start under Kubernetes.
- **A clone of a voter's volume runs elsewhere while its machine stays up.** A new store id after each reboot would show it ([1250](1250-a-vote-belongs-to-one-store.md)). But a disk that went back past a reboot would then count as lost, so a power cut after which every disk returns could need an operator.

**Tests.** `tests/control/test_abandoned_clusters.py`.
