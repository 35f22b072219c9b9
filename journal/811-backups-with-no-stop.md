# A backup needed every node stopped

Subject: Restarts, backups and recovery

**Problem.** Up to 0.5.0 a backup was a copy of the data folders, and a copy of a running node could be torn.

## Taking one

The leader proves that it still leads, as for any read. It then keeps a read transaction and a copy of its buffer of unwritten rows. The command asks for one piece after another,
each by its place, so a request may be repeated, relayed or sent through another gateway. The leader names the backup. If the command did, a repeated first request could leave
two leaders with different rows under one name.

| option (reasoned, and not built) | why not |
|---|---|
| Raft's snapshot | It first writes out the buffer. On a full disk that stops the replica, just when a backup is most wanted |
| Read from a follower, or go on at a deposed leader | It would spare a new start, but needs a route of its own. Orders already find the leader |
| Pieces of a fixed 1 MiB | A guest leaves a gateway that answers no ping for 1 s, so a link under 8 Mbit/s could ask for one piece for ever. Pieces go from 32 KiB to 2 MiB while each takes under 250 ms |
| A list of jobs, in a format of its own | It would be a second format to migrate. Rows open as a store's do |

Each frame's hash covers all the frames before it, and an empty one ends the file. A test flips every bit of a small file, and cuts it at every length.

## Restoring

The first plan was a store with rows and an empty log, founded as usual. But the other voters would have been sent the log from its start, which has none of the rows.
So the rows stand for an entry that the log has dropped, and each voter gets a snapshot. A test wipes the first node to check that.

The cluster's id is drawn at the first start, so two copies of a restored folder are two clusters. It does not name the old cluster as its origin: old nodes with no store could
then join, and a trial of a backup would make the original give itself up.

A restored node asks its join list, as a founder does, and refuses to start beside a cluster. Otherwise one cluster file would lead to two, and a key would have two values.
That cannot stop old nodes which boot later. Only new credentials keep clients from those.

## Figures

One run of a debug build, with three nodes on three cores of a busy host. The store had one result of 100 MiB, 400 of 1 MiB and about 5,800 small ones. One thread kept saving jobs.

| measure | figure |
|---|---|
| `backup`, of 501 MiB, with its sync and check | 3.6 s, in 41 MiB of memory |
| `submit` and `result`, median and slowest: before; during | 9.2 and 52 ms; 8.6 and 157 ms |
| `restore` | 2.2 s, in 71 MiB of memory, to a folder of 539 MiB |
| `up` of three nodes on it | 6.6 s |
| Results confirmed before the backup that were right, after the first node was wiped | 6,203 of 6,203 |

## Open

In one of 32 runs, the backup of a single node whose disk had just filled failed, as there was no leader for 15 s. The node's log went with its disk.
The guess was a checkpoint that began while the disk filled, and so stopped the only replica. Four runs that aimed at that moment all passed, so the cause is not known.
