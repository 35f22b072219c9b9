# A disk cannot say that it was rolled back, but its machine can

Subject: Restarts, backups and recovery

**Problem.** [901](901-the-limits-of-the-restart-rule-lose-results.md) left six ways for a key to get a second value. Four are mended here, and [1001](1001-nodes-that-are-given-up-cannot-be-told.md) has the other two.
In three of the four, a node believed something about its own past that only its disk told it. The design, the finds and this entry are model-made.

## Notes

Each voter keeps two notes in `/dev/shm`: the last entry that it has synced, written before that entry is acknowledged, and a random salt. They outlive the process and not the machine.
A store is *intact* while its process runs, or if its log reaches its note. A store that is not intact notes its floor, so it is intact only once it has caught up. A missing note only makes saving wait.

A note is a symbolic link, whose text tmpfs keeps in the inode. It needs no page and no descriptor, so it works on a full tmpfs and at the limit on open files. It adds a `symlink` and a `rename` to each commit of the log,
which has two syncs, and nothing to a plain task. Those of a node that never returns are swept after a week.

| loss | rule |
|---|---|
| A rollback to after a voter's last heartbeat | The voters go on without a silent one only if a majority is intact, and one of those never stopped. Every acknowledged entry is on a majority, so one of the intact logs has it |
| A token that acts again on an old disk | The salt is part of the token. It is dropped before the store is written again, and by a reboot |
| A founder's disk from when it was alone | An only voter that is not intact waits for every listed address, as for a voter. Tasks run meanwhile, and the token ends the wait |
| One disk confirms results after a token | If three nodes answered as the token acted, the new cluster's lineage says that it needs three voters. It has no time limit, and is stored. If the others go, the node starts again, and the wait has a notice and a token of its own |

The first rule has no clock, and asks nothing of the network. It replaces the watch on heartbeats, and the counting of evicted voters.

## Options for the first

Only the last was built.

| option | verdict |
|---|---|
| Confirm only what every voter that is not evicted has heard of | A cut that rejects evicts at once, and the survivor cannot know. It would also make each result wait for the slowest voter |
| Trust only a refusal that comes from the voter's own kernel | A firewall's is the same packet |
| Never count a restarted voter | Sound, and the least code. But kill one of three and then another, and start the first: saving waits for an operator. So would any restart of a process after two of five are lost |
| See the rollback in the file's change time | It would pass the tests, which write the files, and miss a volume snapshot |
| **The machine's note** | Chosen. Where it is gone, the rule is the one above |

**My first plan kept the counting of evicted voters, and that was unsound too.** A is cut from L by a link that rejects. O, which both know to be evicted, comes back beside A, and they confirm a result.
Both stop, and A's disk is rolled back. A meets L, who counts itself and the evicted O as a majority. That was found by reading, and not run. A unit test had asserted this very case, and is gone with the rule.

**Cost.** With two of five lost and no spare node, a *reboot* of a third now needs the token, or the two names on empty folders. So does the reboot of an only voter while a listed node is down.

## Options for the token

| option | verdict |
|---|---|
| Let it expire | A rollback within that time still loses the result, and a date would matter again |
| Tie it to one process | The released steps start the node again with the token |
| Tie it to the kernel's boot id | A rollback needs no reboot, and a container can start on another machine |
| **A salt in the notes** | The steps stay. A container loses its notes when its options change, so a waiting node also reads the token from a file |

## What the notes rest on

- **One name runs on one machine.** If a name runs elsewhere during a cut, and then comes back on its old folder beside the voter behind that cut, its old note vouches for a store that missed those entries.
  A frozen process does the same, as voters are known by name. Ids for stores in place of names would end both. That was read, and not run or built. The manual says to empty the old folder.
- **A founder that lists nobody** has the same disk, command and network as a cluster of one that never grew. After a reboot nothing tells them apart, and the second must serve.
  Its note could tell them apart when there was no reboot. I left that out, as it would hide the case from tests on one host and mend nothing after a real rollback.
- A snapshot of a machine's memory together with its disk takes the notes back too, as it does a running process.

## Tests

`tests/control/test_old_disks.py`. `Machines.reboot` removes the notes, so the token and the founder are tested with and without them.
The moment after a token was too short to hit from outside. A limit on file size now holds it open, as the other nodes answer but cannot make a store.
The test of the token had waited for its node to serve, which a lost majority never does. It now expects another token, and then the first value.

## What `store_run.py` found

These ran on three cores beside a compiler and up to 18 other tests, with a load average near 100.

**Seed 100001, 10 episodes: 13 breaks, all from two jobs.** Each was confirmed after a backup began, so the restore rightly gave it up. But a client went on answering polls from its own copy for up to 0.6 s after the restore,
while no node was up. It dropped its copies only once it had given a node up, which takes seconds. It now hands out none while it has no gateway. That fault is older than the notes.

**Seed 100002, behind proxies, never became whole.** Running nodes did not answer each other within a second. The proxy takes one connection at a time, and searches every node's descriptors for its owner.
For a caller that had given up it searched them all, so once it was a second behind, it stayed so. One of nine runs of the rejecting cut failed the same way. The proxy now skips that search. This cause was read, and not measured.

After those two changes, on quiet cores, seed 100002 had no break in 5,297 `submit` calls. **Seed 100001 stopped in its eighth episode, with no verdict, and that is open.** A token had left out two voters with later entries.
Both were rightly refused, and the cluster saved on. But a refused node exits only once every node on its join list has refused it, and each of the two waited for the other. The script wipes only a node that has exited.
By reading, that is older than the notes, and one `LeftBehind` from a named contact should be final. That was not built.
