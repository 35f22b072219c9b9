# A witness outside the cluster

Subject: Restarts, backups and recovery

This entry is model-made.

**Problem.** Eleven known ways gave a key a second value: old nodes after a restore, abandoned restores, copies of a restored folder, tokens beside a majority that lived on, and rollbacks of whole machines.
[1826](1826-what-needs-an-outside-fence.md) shows that each looks like a power cut from inside. A restore also undid later revocations.

**Rule.** Each entry that saves something bears a random *stamp*. A folder outside the cluster holds one *mark*, which names a stamp. A leader answers, reads included, only once it has moved the mark from a stamp of its own history to its latest.
Only an operator hands the mark to another history, and each time begins a random *era*. A history may take a mark from an era that it has given up.

## What the mark names

An earlier model of 10,000 runs let any cluster be copied at any step.

| the mark names | verdict |
|---|---|
| An epoch | 2,964 runs gave a second value |
| An epoch and an index | 995 did, as two branches reach one index |
| A stamp for each leader, and an index | Reasoned only. A leader that is rolled back with its memory keeps its stamp, and both branches grow past the index |
| A hash of the log's entry | The first trial. It had to trust an entry that compaction had dropped |
| A hash chain over the entries' bytes | Reasoned only. A release that encodes an entry otherwise would refuse a sound cluster as it replays the log |
| **A random stamp in each entry, kept in the state** | None did. Each entry also says which stamp its leader knew to be on the witness's disk, and the state drops only earlier ones. So it holds a few, and never lacks the mark's |

`witness/tests.rs` runs that model on the real `History`, with 5,000 seeds.

## How it moves

| compare-and-set by | verdict |
|---|---|
| A lock, a draft and a rename | The first trial. A leader that freezes with the lock stops its successor for good |
| A new link for each version | Old versions must be deleted, and a late writer can then make one again |
| **Renaming the mark's own file** | One call and one sync, with no lock. It fails if the old name has gone, and a nonce keeps names from coming twice |

A read renames too, as NFS may answer a `stat` from its cache. One round covers all the batches that wait. Each call has a thread that nobody joins, since tokio's pool would keep a node from ending beside a hung mount.

A leader that finds a strange stamp may only have been deposed. So it proves its majority after it has read the mark, and before it refuses anything.

## Who may take it over

| who | may end | why only once |
|---|---|---|
| A token for voters | The eras of its own store | That era never comes again. If another has come since, a second token is needed |
| The witness's own token | The era that it was printed for | The same, so it can stay on a command line |
| A restore | The era that it first finds, as tokens may have come since the backup | That is written in the witness under an id which `restore` drew, so every copy of the folder reads the same |

The right is in the log, not in the node's memory. Otherwise a power cut or a new leader before the first write would refuse a sound cluster.

## Wrong guesses on the way

- **The folder's path was to be only in the store.** A trial of a backup would then have taken production's witness. The path now counts only with the credentials that it was given under.
- **A token for voters was to make a missing witness anew.** A machine that is cut off from the others has often lost its mount too, and would have made a second one. Only the witness's own token does that.
- **A refusal was to be the old `JobStatus::Refused`.** A node takes that for a full disk: readers wait for ever, and a result is offered again each second.
- **A restore's calls to the old nodes were to stay.** They are what stops a cluster that an operator has gone back to, so they are off if the backup's cluster had a witness. They stay for all others, as there is no default folder.

## Who may make one

A model-made test found a second value. It removed every data folder, moved the witness away, and ran a plain `up`. A store that had never saved a job was allowed to make its witness, as that seemed to cost nothing.
But such a store may stand in for one that was lost. `hopstep node --found` went through the same code, and the first pod in Kubernetes always has that option.

| the sign that a witness is new | verdict |
|---|---|
| An empty store | The bug |
| What `up` remembers | Leaves out nodes that are started by hand |
| A flag in the cluster file, or beside `node.pem` | A secret or an image keeps it for ever |
| The folder exists | So does a mount point with nothing on it |
| **An empty `mark/` in the witness** | A first `up --witness` or `credentials create --witness` leaves it. It is away whenever the witness is, and the rename that brings the first mark uses it up |

The price is one token at the first start, if `credentials create` ran where the folder is not mounted, as for Kubernetes.

The same test found that a token made the folder itself, so a machine whose mount was away would have made a local witness. Now no node makes it. A token still takes an empty mount point for the new folder, as nothing tells them apart.

## Cost

A job that does nothing, on three nodes of a development build that shared three cores of a very busy machine. The witness was on the stores' disk, and a network file system adds its own round trips.
Two clusters ran at once and took turns, for 500 single jobs and six bursts in each run.

| | none, in three runs | with a witness |
|---|---|---|
| `submit`, median ms | 3.59, 3.61, 3.32 | 4.24, 4.23, 3.97 |
| `submit` and `result`, median ms | 6.65, 6.30, 5.88 | 8.10, 7.85, 7.23 |
| The same, p99 ms | 120, 73, 36 | 117, 109, 49 |
| Jobs a second, 64 at once | 2,058, 2,979, 3,989 | 1,915, 2,567, 3,508 |

So each of a job's two answers costs about 0.7 ms more, and a burst is 7 to 14% slower. Five pairs of clusters that ran one after the other showed nothing, as the machine's noise was threefold.

## Checks

Each of the eleven has a test in `tests/control/test_witness_refuses.py`. The one with a clock that is ahead makes the two restores in the wrong order instead.
`store_run.py` ran two seeds of 14 episodes with a witness, through power cuts, harmed disks, tokens, restores, partitions, frozen and killed leaders, and a witness that hung, was unmounted or was lost. Its 16,258 submits broke no rule, and none was refused.

## What it does not end

- A witness that is rolled back with the cluster sees nothing.
- A restore or a token that never reached the witness, and was abandoned, acts when it does.
- A cluster with none keeps all eleven.

No network file system was tried. The tests imitate a hung mount with a FIFO.
