# Two rolled-back disks forked the log, so it now has branches

Subject: Restarts, backups and recovery

**Found by** model testers, on 0.7.0's programs.

**How it showed.** Three voters grow to five while one of the three is off. In a power cut the other two are rolled back, and the three later disks boot late. The old three are a whole cluster by their own logs, so they went on, and keys got second values.
When the later disks joined, results that had been confirmed since changed with the leader. A witness did not prevent it in 6 of 7 runs, as a forked leader's stamps vouched for the others. A refused cluster also wrote over later disks, or had them deleted, with no token.

**Cause.** Raft takes two logs that share an entry's id to be equal up to it. The rolled-back voters won a term again, so ids repeated. And openraft accepts any id up to a store's committed index, so a store with a checkpoint kept its own state under another's log.

## Options

| option | verdict |
|---|---|
| Random terms | A tester's trial. It mends the first cause, and the checkpoint still forked |
| A new cluster id at each doubtful start, as a token draws | A tester's trial, which passed. But it leaves one voter for a moment, unseals every other store, and remembers eight starts |
| Pausing the change of voters while the witness refuses | It misses disks that are put back one by one, and clusters with no witness |
| **A branch: an id and a list of fork points, beside the cluster's id** | Chosen. No store is unsealed, and the list has no limit. It grows by about 25 bytes for each start |

## The rules

1. A start with no majority that is intact on one branch begins a new one, at the newest log. Raft's calls name their branch, and no other hears them.
2. A store may move to a branch if that has the store's last entry. What counts is the branch that *wrote* that entry, so a start that was cut short before it wrote anything binds nobody.
3. Any other store stays as it is. A voter's node exits. One that had no vote renames its store and joins, because after a plain power cut a late learner can have an entry that no voter had synced.
4. A store is deleted only once a leader has said that it is on the store's branch.
5. Fewer than five voters with no intact majority wait for their join lists. Branches alone stop the fork, but the old three would still run keys again.

## Wrong guesses on the way

- **The id was to be random.** Every voter reaches the verdict by itself, and they would have drawn several. It is a hash of the voters' lives and of how often each has opened its store, which is new whenever a disk can have changed.
- **A voter that never stopped was to be proof enough,** as in the trial. But the third old voter may have been cut off instead of switched off.
- **Such a voter was to change branch as it ran.** A leader with no majority still appends, so its log would pass the fork point and shut it out. It now closes its store first.
- **Silent addresses were to be named beside missing voters.** The notice then named one node twice, and seven tests said so.
- **Each voter was to wait for its own list.** A model tester left the old cluster file on the voter that was off, and its verdict started the other two. Each now waits for all their lists.
- **Any leader was to turn a later disk away.** As disks were put back one by one, the last old one still took itself for the leader, and made a second node exit. It now proves its majority first.
- **A drained node that is still listed was to be excused.** It may have come back and got a vote after the snapshot, which is the very case.

## Cost

- Format 10. A store with no branch is on branch 0, so earlier formats need no migration.
- Fewer than five voters need a token after a reboot if a listed node is gone. Two tests had such a node on their lists, and now leave it off.
- If most voters reboot while one runs on, saving resumes about 3 s later, by the timers: the survivor opens its store again.
- **Still open:** old voters that list none of the later ones go on, unless there is a witness. That is [1826](1826-what-needs-an-outside-fence.md)'s rollback of every voter.

**Tests.** `tests/control/test_forks.py`, and the `regrowth` episode of `tests/promises/store_run.py`. Four seeds of two such episodes each broke no rule, in 103,000 submits and 389,000 reads.
