# Old and empty disks: one Raft id for each name, and a floor

Subject: Restarts, backups and recovery

**Problem.** Raft assumes that a disk never forgets. The promises allow two of five to come back empty or old, and an old
disk passes every check. If a result is on three disks and two of them are rolled back, four voters without it can
outvote the one that has it.

**Options.** Only the last was built; the others were rejected on paper.

| option | why not |
|---|---|
| Count every voter with a valid disk | The case above loses an acknowledged result. |
| Rejoin under a new Raft id after every restart | Each restart costs a membership change, and until it commits the old id is a dead voter. After a power cut there is no leader to commit it, so the old ids must still count, under a second set of rules. |
| Keep the id, and gate votes on a **floor** | Chosen. One rule covers restarts, wipes, rollbacks and power cuts. |

**The floor** is a vote and a log id. A life of a node runs no Raft until it has one. It saves the vote, so it follows no
leader that it may have promised to forget, and it supports no candidate with an older log. With a leader, the floor is
the entry of the node's own join, which a majority committed after the restart. With none, it is the newest log among the
voters that answer. The Raft id is a hash of the name, so a wiped node still knows it.

**What cannot be known.** Three voters answer and two do not. Either the two are lost for good, and the promise says carry
on, or they are slow and one of the three was rolled back. Waiting 3 s covers slow starts. A *seal*, the store's inode and
birth time written once it has caught up, exposes empty, half-filled and copied stores, which then do not count towards
that majority. A rollback in place remains invisible, and the docs say so.

**A wrong guess.** I gated the vote messages in both directions and thought that enough. The test
`a_founders_disk_from_when_it_was_alone_starts_no_second_cluster` failed on dd38193 with `Unknown` for an acknowledged
result. The founder's old disk named it as the only voter, so it elected itself without sending a message. Now a replica
has elections switched off until its own log reaches its floor. That also covers a wiped founder replaying the start of
the log, where it is again the only voter.

**Never shrinking.** Five nodes that lose two could drop to three voters and survive a third loss. But results would then
sit on two disks, and when the two nodes came back, a loss of two could take them before the group had grown again.

## A founder with an empty disk

Started again with `--found`, it made a second cluster, which knew no saved job and so ran every key again. It now asks the nodes on its join list first,
and joins if one shows a cluster with other voters within 2 s (f1f8e6d). If none answers in that time, it still founds one.
