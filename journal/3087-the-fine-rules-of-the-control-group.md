# The fine rules of the control group and of recovery

Subject: Restarts, backups and recovery

[Saved jobs](../docs/saved-jobs.md) and [Recovery](../docs/recovery.md) say what most users need. These are the full rules as of 0.7.0, in the terse wording that the manual had [before it was halved](3089-halving-the-runtime-manual.md). Where the two differ, the manual is the later.

## Saved jobs

Up to five nodes, the **voters**, keep the cluster's only shared state with Raft: who is a member, who is revoked,
the saved jobs, and cancels that a client has yet to hear of. Plain tasks never touch it. For `submit` and `job`, see [tasks.md](../docs/tasks.md#saved-jobs).

### Guarantees

With a [witness](../docs/recovery.md#the-witness), a cluster that cannot keep these raises `RefusedError`, and only a restore or a token gives a result up.
With none, they hold unless [whole machines are rolled back](../docs/saved-jobs.md#old-and-empty-disks), or [nodes that were given up](../docs/recovery.md#nodes-that-are-given-up) run on.

- `submit` returns once a majority of the voters has synced the job, its code and its arguments. A result is handed
  out only once a majority has synced it.
- A job that succeeds has its result only [once its tasks have ended](../docs/tasks.md#saved-jobs), those that nobody reads too.
- A user's first job with a key is the job, and its first saved result is the result, through every node. Each user has keys of their own.
- A [retry](../docs/operating.md#failed-saved-jobs) is a new job, so no result ever changes. The key names the latest retry until that has expired, however long ago the first job did.
- The node that accepted a job owns it. If that node restarts, its next life takes the job over; if it is lost, another
  node does. The next owner takes over the top-level task if that is still running on another node, or has just ended there with a result that holds no refs. The job starts again if that task's own node is lost,
  if a debugger has touched it, or if it needs a ref among its arguments while it has no owner. A child that had borrowed such a ref from the lost owner is retried, or else its parent is. So a job's code can run more than once. A job starts only on a node that has a lease, so none starts while the majority is away.
- Each retry of the top-level task is saved before it starts, so its `max_retries` and `attempt` count across owners. A change of owner uses no retry.
- If a ref in a job's result is lost before that is saved, the top-level task is retried, as if it had read the ref. With no retry left, the rest of the result is saved, and that ref raises `ObjectLostError`.
- `result(timeout=0)` never blocks. If it times out, it has started a fetch, which a later call finds: on the same `Job`, or on a new one within a minute,
  and never past the retention.
- A result is kept for `--retention` (24 hours). After that the job is unknown and its key is free. Only time that passes while the
  voters have a leader counts, and no machine's date matters. Each change of leader can add up to a minute.
- A job that is [cancelled](../docs/operating.md#cancelling-a-job) has `TaskCancelledError` for its saved result, and never runs again under its id.
- With no leader, tasks run on. Saving, reading saved results, joining and evicting wait.

A power cut of every machine loses nothing, and saving then [waits until every voter is back with its store](../docs/recovery.md#a-voter-that-does-not-come-back). A voter that has been down for 1.5 s is replaced from the other nodes, in
the [zone](../docs/cluster.md#zones) with the fewest voters and on another host where there is a choice. The number of voters never falls [by itself](../docs/recovery.md#shrinking), so a five-node cluster that is down to three
needs all three. `hopstep up` returns once the voters are complete; the metric `control_complete` says the same.

### Failure detection

Every node sends a heartbeat to each voter in turn. A round takes 0.5 s up to 240 live nodes, and grows to 1.67 s at 800 and over, so three of five
voters have always heard within a second. A node holds a **lease** for 2.5 s from a heartbeat that a majority answered, and is evicted once a
majority has heard nothing from it for 3 s. So an evicted node holds no lease.

A node with no lease starts a task only within a second of an answer from the peer that would retry it. So tasks run on while the voters are down, and
a node that is cut off leaves its queue alone. What it has started runs on.

| fault | outcome |
|---|---|
| The process is killed, and its port refuses connections | evicted at once; after an election, if it led |
| It is frozen, or cut off in one direction or both | evicted after 3 s, and comes back as a new life when it can. If that repeats, it is [quarantined](../docs/cluster.md#a-node-that-flaps) |
| Its main loop is stuck, though the process runs | its heartbeats stop after 10 s, and it is evicted 3 s later |
| It leads, and its disk hangs or it reaches too few voters | after 3 s it hands its leadership to another voter |
| It leads, and its machine is slow: its timers fire over 15 ms late on average, and half of the other voters are five times as prompt | after about 3 s it hands its leadership to one of those |
| It is silent along with over 20 other nodes, which are over a fifth of the cluster, not counting those in one zone | evicted after 8 s, as the voters themselves may be starved |
| It is a replica that falls behind and gets no further for 10 s, as on a full or hung disk | it is replaced, if there is a spare node. Such a node is the last to be chosen again |
| It stalls for 2 s | nothing up to 400 nodes. The silence counts from its last heartbeat, so at 800 it can be evicted |
| It loses only its link to the leader | nothing; another voter relays its requests |
| A majority of the voters is frozen, or cut off from each other | nobody is evicted; leases lapse until they are back. If every voter that answers was frozen for over 2.5 s, saving [waits for the rest](../docs/recovery.md#a-voter-that-does-not-come-back) |
| It restarts at the same address | the new life replaces the old at once |
| A second process uses its name at another address | the newcomer exits with an error, unless the first falls silent |

A node whose port is closed to a majority of the voters is evicted in about 10 s (half a minute at 800 nodes), unless no port opens. A name that cannot be looked up does not count. A new node has 8 s for its first heartbeat. A firewall that resets a node's connections to a majority of the voters and
rejects new ones looks like a kill, and the node's lease can then outlast its eviction by up to 2.5 s.

#### Swamped voters

A voter counts silence only for the time in which it could have heard. If its threads are late, one turn of their queues counts for at most 250 ms. A late listener
excuses only the nodes that have no connection, so a crowd of joiners does not delay the eviction of a machine that has gone silent. A session reports a lost machine by its own clock, in any case.

A voter is **swamped** while work waits over 150 ms for one of those threads, on average.

| who is swamped | what changes |
|---|---|
| any voter | Nodes wait 12 s for its answer, in place of 2.5, before they dial it again or send saves another way. Their leases are no longer |
| a majority | Heartbeats take their longest round, until 15 s after that ends |
| the leader, and no majority keeps up | Two nodes join at a time. No vote moves, unless its node is leaving or has been down or stuck for a minute |

At any time, a node shakes a joiner's hand only after those of members and clients.

### Old and empty disks

A voter does not trust a store that it has just opened. It takes no part in Raft until it knows how far the group had got, and then
votes only for a log at least that new, its own included. It learns this from the leader. If there is none, as after a
power cut, the voters compare their logs. Only a **sealed** store counts: one that had caught up, and is not a copy.

| who answers | outcome |
|---|---|
| every voter, each with its own store, of which a majority and the newest are sealed | after 1 s the newest log wins. With no intact majority that begins [a new branch](3200-branches-of-the-log.md), and fewer than five voters wait for every join address as for a voter. So do voters that have all stopped, for one that lost its vote while it was down |
| a majority with intact stores, one of which never stopped | the same, after 3 s |
| any other majority with sealed stores | after 5 s nodes join and tasks run, under an **interim group** that keeps only the membership. No store is written or read for jobs until [the rest show their stores, or an operator gives the token](../docs/recovery.md#a-voter-that-does-not-come-back) |
| every voter, each with a copy, and every join address | it is [a move or a restore](../docs/recovery.md#moving-the-data-folders): after 3 s the newest copy wins. A node that answers alone needs an operator, except under `hopstep up` |
| anything else, or a node that has seen a later entry than those logs hold | they wait, and log for whom. Only [an operator](../docs/recovery.md#a-lost-majority) can end that |

A store is **intact** if it is known to hold all that its voter has acknowledged. That is so while its process runs. Each voter also notes its last entry in `/dev/shm`, which no rollback of a disk
takes back. So a store stays intact when its process is killed, but not when its machine or its container starts again.

A vote belongs to one store. If a voter's name comes back on an empty folder or a copy, the other voters give its vote to that store. The old store then counts as an empty disk
until it has caught up again, even if its process was only frozen.

A copy is recognised by the inode and birth time of its log, and by the change time of a file that is never written. So `chown -R`
or `chmod -R` of a stopped node also makes its store count as a copy, until it has caught up again. A single node still starts by itself then,
and after a `cp -al` of its folder, if its file system keeps birth times. An old copy that was written over its store shows by a second `mark-` file, and needs an operator.

A node deletes its store only when the group has replaced it, and a whole set of voters has caught up.

**Limits.** In each of these cases, a [witness](../docs/recovery.md#the-witness) has the cluster refuse saved jobs instead of giving a second value.
- A disk that was rolled back in place, as by a volume snapshot, looks sealed. It counts as one of the disks that can be lost: a result is gone if every voter that had it was rolled back or lost. Saving then waits for the token if most of those machines ran on, but not after their reboot.
- Disks that were all rolled back to before the present voters were chosen know only their join lists. A founder that lists nobody also has [`voters-of-NAME.txt`](../docs/cluster.md#on-real-machines). If that is rolled back with its data folder to when it was alone, it is a whole cluster of one after a reboot.
- A store counts as intact if its machine's memory was rolled back with its disk, or if a block-level clone of its volume has run elsewhere while its own machine stayed up. Give such a machine an empty data folder.

### A full store or disk

| when | what happens |
|---|---|
| Jobs, results and code would pass `--store-limit` (8 GiB) | `submit` raises `RefusedError`. Results of accepted jobs are still saved, and nothing is dropped early |
| A job would leave under 16 MiB free on the leader's disk, or on too many for a majority | the same. A job is taken to need four times its size |
| A result would leave under 2 MiB | it waits until there is room. So does a checkpoint that would leave under 1 MiB. Reads go on |
| Results expire while the disk is short | the store gives their room back |
| A write fails anyway | that replica stops and reopens its store every 2 s. After 10 s it is replaced, if there is a spare node. With no leader, its node refuses new jobs, and says if one may have been saved all the same |

A voter that has fallen far behind needs free room for what it has missed, or twice that on a file system that cannot punch holes in files. `hopstep status` names each store that has not caught up since its node started.

Code is stored once, however many jobs use it, and dropped a minute after the last has finished. A failed or cancelled job keeps its code and arguments for as long as its result, and they count against `--store-limit`.

### On disk

| file | holds |
|---|---|
| `voters` | on every node: its cluster's id, and the voters' addresses, which are tried along with the join list |
| `drained` | that this node was drained, so that its store [takes no token by itself](../docs/recovery.md#a-lost-majority). It goes when the node is back |
| `store/stamp`, `store/stamp-time`, `store/mark-*` | what shows that the store has been copied over |
| `store/reserve` | 256 KiB that are given back as the store is opened, so that it opens on a full disk |
| `store/log.redb` | the Raft log, synced with every write. It keeps 32 to 64 MiB of entries, or up to 1 GiB while a replica catches up. A quiet log is emptied if it takes more than an eighth as much as is free |
| `store/state.redb` | members, jobs, code and results, synced after every 32 MiB of log |

A node checks its whole store against its checksums as it opens it, and every later read as well, so [a damaged store](../docs/recovery.md#a-damaged-store) is never served.

The stored format is **version 9**. A node migrates an earlier one as it opens it, after which earlier releases refuse it: `tests/stored` holds a data folder that each release wrote, and
checks that today's build serves their results and runs their unfinished jobs.

A job's code is tied to the minor version of Python that submitted it. If you move the nodes to another, each unfinished job
[waits](../docs/tasks.md#versions-of-packages) for a node that has its version. A result that holds a function or class of the script is tied in the same way.

A later run of a script, and its tasks, read such a result with its own classes, where those have the same name, fields, methods, numbers and strings. Otherwise they get copies, which equal nothing of its own.
Define the classes in a module if results must outlive an edit.

### Figures

These are of release builds of 0.1.0, on one shared 32-core AMD EPYC virtual machine that other work kept busy. A sync took about 1 ms. The store has changed since, and they were not measured again.

| measure | figure |
|---|---|
| Jobs saved and finished, by the group alone: 5 voters, 200-byte arguments and results, 2,000 in flight | 13,000 to 21,000 a second |
| `submit` and `result` of one job with 100 MB in and out, on 5 nodes | 8 s |
| Start of the group alone, until its voters are complete: 1 node, 5 nodes | 29 ms, 0.2 s |
| From `kill -9` to eviction: a node, the leader | 0.1 to 0.2 s, 1.1 s |
| From `SIGSTOP` to eviction: a node; or a node, a voter and the leader at once | 3.0 s; 3.1 s |

[Benchmarks](../docs/benchmarks.md) has the rate and latency of small jobs. The rows for the group alone come from
`cargo test --release -p hopstep-control --test group -- --ignored --nocapture --test-threads 1 figures`.

A development build of 0.7.0 lists a million jobs from one voter in 6 to 9 s, on four busy cores of that machine. A save meanwhile takes 19 to 24 ms at the 99th percentile, against 6 to 21 ms with no listing.

## Recovery

### The witness

To a cluster, a rollback of its disks looks just like a power cut, and so does a restore that was made elsewhere while it was off. It would then run a key's job again, and give a second value.
A **witness** prevents that. It is a folder outside the cluster's disks, in which the leader notes each saved job and result before anybody hears of it. It holds no jobs, and stays small. Plain tasks never wait for it.

| to give one to | do |
|---|---|
| a new cluster of real machines | Make the folder, and run `hopstep credentials create --witness DIR` where it is mounted. If you run that elsewhere, saving waits until you run the command that `hopstep status` shows |
| a cluster that `up` made, or makes | `hopstep up --witness DIR` |
| a cluster of real machines that has saved jobs | Make the folder, add `"witness": "DIR"` to every node's `cluster.json`, and restart the nodes. Saving then waits, as a new witness looks like a lost one, so run the command that `hopstep status` shows |

No node makes the folder, or takes an empty one for a new witness.
Each cluster needs a folder of its own, at the same absolute path on every node, as any may become a voter. The nodes' user must be able to write it.
Choose a file system that outlasts any zone and renames files atomically, such as regional NFS. **Leave it out of snapshots and backups,** as a witness that is rolled back with the cluster sees nothing.
Each answer about a saved job waits for one rename and one sync there, which [added 0.7 ms](2460-a-witness-outside-the-cluster.md#cost) on a local disk.
There is no default. To move one, stop the cluster, move the folder, and name the new place in the same way.

#### While the witness is away

If the folder is missing, empty, cannot be written or does not answer for 2 s, `submit`, `job.result()` and cancels of saved jobs wait. `hopstep status`, each node's log and a client that waits all say why.
Nodes join, and plain tasks and debugging work. If only the leader's mount has failed, another voter takes over within about 10 s.

- **Bring it back,** and saving goes on by itself.
- **If it is lost for good,** put an empty folder in its place, and run the `hopstep recover` command in the notice. That loses nothing, unless this cluster had been rolled back or replaced.

Meanwhile `hopstep backup` fails. A revocation works, but the command fails with a message that a restore may undo it.

#### A cluster that is refused

A cluster whose store lacks something that the witness has noted raises `RefusedError` from `submit` and `job.result()`, starts no saved job, and makes no backup. Plain tasks go on, and its stores stay as they are.

| what happened | what to do |
|---|---|
| A restore or a token has replaced it | Stop these nodes, and use the cluster that replaced them |
| Its disks were rolled back, or are old copies | Put the later disks back |
| The later results are gone for good, you are going back to this cluster, or you founded it anew | Run the `hopstep recover` command that `hopstep status` shows. This cluster takes the witness over, and any other is refused from then on |
| Only the witness was rolled back | The same command. It loses nothing |

A restore takes the witness over by itself, and so does a token for [missing voters](../docs/recovery.md#a-voter-that-does-not-come-back) or [a lost majority](../docs/recovery.md#a-lost-majority). Each does so once, however often its disks are copied or put back.
If another restore or token has come since the store that a token was given to, the witness asks for a second one.

The witness also keeps the revocations, so that no restore or rollback undoes one.

**Limits.**
- A restore or a token acts when its cluster first reaches the witness. So delete the folders of one that you abandon before that, or it may take over when it starts.
- With the old credentials, a restored or copied cluster uses the old witness. Give a trial credentials of its own, and no `"witness"` in its cluster file.
- A cluster cannot give up its witness, except by a restore with new credentials.
- In a cluster that is refused, `hopstep cancel` ends a saved job but says that it is not running.
- The tests use local folders, and a call that blocks for a hung mount. No network file system has been tried.

### A voter that does not come back

After every voter has stopped, nothing is saved until every voter has answered with its store. A disk that was rolled back, as by a volume snapshot, looks just like one that lost power.
So only the missing voter may know of the latest results, or that the cluster was started again elsewhere.
The same holds if only most of them stopped, unless a majority's stores are [known to be intact](../docs/saved-jobs.md#old-and-empty-disks), as when only their processes were killed.
A voter that was frozen or suspended for more than 2.5 s counts as one that stopped.
After a stop or a freeze of all, they also wait for a former voter that lost its vote while it was down and has not joined since, as it may have been given a token. They do not wait for one that left by `hopstep drain`, once another node has taken its vote.
After a reboot an only voter waits for every node on its join list, as its disk may be from before those had votes.

About five seconds after a majority is back, nodes join, and plain tasks and debugging work. `submit` and `job.result()` wait, unfinished saved jobs do not start, and no result expires.
`hopstep status`, each node's log and a client that waits all say who is missing. Do one of these:

- **Start the missing voters.** Saving goes on by itself, and every result is served. A voter whose store is lost, damaged, failing or replaced by a copy is still missing, though its node runs tasks.
- **Go on without them.** Run the command in the notice, which needs the operator role. If no disk was rolled back, this loses nothing, as every confirmed result is on a majority of the disks.

Saving also waits for that command if the newest log is in a store that had [a `chown` or `chmod`](../docs/saved-jobs.md#old-and-empty-disks) while its node was stopped. The cluster then goes on from that log.
And it waits if most voters' disks were rolled back while their machines ran on, and no store has the later entries.

Running and paused tasks carry on either way. `hopstep node` and `hopstep up` take the same option, on any node.
A voter that turns up after the token joins, unless its store has entries that the cluster lacks. It then exits and keeps that store, and joins once you give it an empty data folder.

**Limits.** While saving waits:
- `hopstep drain` refuses a voter. Cancelling a saved job waits, and attaching to one raises `MachineLost`.
- A revocation works at once, but is stored only when saving goes on, and the command fails with a message that says so. One that only the missing voter's store has is in force through [`revoked.txt`](../docs/security.md#credentials).
- If most of the nodes that keep the membership meanwhile stop too, every node ends its tasks and joins again.

### Backing up

`hopstep backup` copies the saved jobs of a running cluster to one file, and stops nothing. It needs the operator role.

The file has every result that was confirmed before the command began, every unfinished saved job with its code, and the revocations. It has no credentials, so keep those apart.
It is not encrypted, and only its owner can read it. The command checks the whole file before it gives it its name, so a backup that fails leaves an earlier one of that name as it was.
It replaces no other kind of file, and no backup that began after it.

**Limits.**
- It fails if there is no leader for 15 s, and while saving waits for [a voter](../docs/recovery.md#a-voter-that-does-not-come-back) or [the witness](../docs/recovery.md#the-witness). If the leader changes, it starts again, and tries five times in all.
- It needs no room on the voters' disks. But until it ends, the leader's store does not use the room of expired results again.

### Restoring

Jobs keep their ids, keys and users. The time since the backup does not count towards a result's retention.
**All that was saved after the backup is gone**: those keys are free, and jobs that were unfinished are retried. A task of theirs that needs the slots or the memory of an old node waits for such a node.
Credentials that were revoked since stay so only if the cluster has a witness, or a node has [`revoked.txt`](../docs/security.md#credentials) beside its `node.pem`.

The command refuses a damaged file, and a folder that is not empty. If it fails or is stopped, it leaves nothing behind. If it is killed, run it again: no node starts on that folder until then.

The new cluster refuses a node whose folder is from the old one, and a restored node does not start while a node on its join list or at an old node's address has such a folder.

**If the old cluster had a witness at the time of the backup,** the new one takes it over, and the old nodes then [refuse saved jobs](../docs/recovery.md#a-cluster-that-is-refused). With new credentials, name it with `--witness`. Only the first copy of a restored folder to start takes it over, so run the command again for another try.

#### With no witness

Start a restored folder on one machine only. Two copies of it start two clusters, and neither stops the other.
Three things keep the old nodes from saving, if they have the same credentials. So give a trial of a backup credentials of its own.

- The new leader keeps calling up to 32 of the old addresses, and as many on its join list. Once a node boots at one, the old voters stop saving and keep their stores. So do those of an earlier restore.
- As it first starts, the restored node adds the old cluster's ids and the time of the restore to `"replaces"` in its cluster file, or logs what to add. **Copy all its entries to every client's file, and restart the clients that are running:** such a client refuses the old nodes and any earlier restore, even while the new cluster is down. So does a running one that has reached the new cluster. To go back to the old cluster, **first move the restored cluster's folders away,** as it would stop the old one again if it booted. Then remove those entries, and restart the clients.
- That node also notes the old cluster in [`given-up-by-NAME.txt`](../docs/recovery.md#nodes-that-are-given-up).

The clocks of two `restore` commands decide which is the later, so a wrong clock can let an abandoned restore stop the newer one.
A restored node does not start if its cluster file names a later restore, unless that file is of other credentials. Start that one's nodes, or put its folders away and remove `"replaces"` from every cluster file.

None of the three works if an earlier release made the backup. A client also accepts an old cluster that has taken over eight tokens since the backup. So [put the old folders away](../docs/recovery.md#nodes-that-are-given-up) all the same.

### Moving the data folders

Stop every node, and put a copy in the place of every data folder. A copy of a running node may be torn, and is then refused. Keep the folders that you replace until you are sure that nothing in them is needed.

As with a backup, all that was saved after the copy is gone. If there is any, a witness [refuses the cluster](../docs/recovery.md#a-cluster-that-is-refused) until you give its token.
If you put one copy back a second time, empty `control/` on the nodes that are not in it, or they are refused as another cluster's.
The addresses may be new. If only some voters have a copy, an address on the join list is silent, or a node knows of something later, the nodes wait as for a lost majority.
So does a single node that `hopstep up` did not start, as its copy cannot know whether the cluster grew later.
To move fewer than half of the voters with no token, do so while the others run.

A copy that is started while its original runs is refused, as its names are taken. To try a copy beside the original, give it credentials of its own, and take any `"witness"` out of its cluster file. Otherwise an original that starts during the trial counts as given up, and needs a token. A node that was off joins again, through up to eight moves.

### A lost majority

Without a majority of the voters' own stores, the nodes wait, as the missing stores may hold confirmed results. Each node with a store logs who is missing,
which node has the newest log, and a token. Bring the missing stores back if you can, and restart their nodes. If they are gone for good, start that node with `--accept-data-loss=TOKEN`.

That node becomes the only voter of a new cluster with its log, and adds voters as the others join. Results that only the missing stores held are lost.
If three nodes or more had answered, it saves nothing until three have votes. Should the others stop before that, it starts again within 30 s, and [waits for them or for a new token](../docs/recovery.md#a-voter-that-does-not-come-back).

| question | answer |
|---|---|
| Must the lost nodes be replaced first? | No. But start every node that has a store, so that the newest is found |
| What do the others need? | A join list that leads to that node, or a place on its list. Those that are running end their tasks and join again by themselves |
| What if the option stays on the command line? | Nothing. A token acts once, even if the disk is rolled back. It also ends when that node's machine or container starts again, and the node then prints another |
| What if the node is in a container? | Leave it running, and write the token's eight characters to the file `accept-data-loss` in its data folder |
| What if the only stores left are those of drained nodes? | They give no token, as the cluster may have other voters that would not wait for them. If those stores are gone too, delete `control/drained` in the node's data folder, and restart it |
| What if a missing store turns up? | If it has entries that the new cluster lacks, its node is refused and the store is kept. Otherwise it joins |
| What if a majority of them turns up? | They wait for the node that went on. Once a node of the new cluster answers, each joins it or is refused. But with no witness, [in some cases they save again](../docs/recovery.md#nodes-that-are-given-up), so put their folders away |
| What if they were only frozen? | As they wake, they save nothing, and wait in the same way |
| What if they were only cut off, and never stopped? | With a witness, they are refused. With none, two clusters save results, so give the token only for machines that are down. Once the two meet, the old one stops and keeps its stores |

### Nodes that are given up

A token and a restore each start a new cluster without some nodes, and cannot reach those to tell them. A [witness](../docs/recovery.md#the-witness) refuses them, and the rest of this section is for a cluster with none.

**Move their data folders out of their reach before they boot.** Both commands say so.
After a restore, new credentials for the new cluster and all its clients do as well, and `up` makes those.

Otherwise the old nodes can save again as a second cluster, and a key can then have two results. These make that rarer:

- A cluster that a token began calls the absent nodes on its join lists, and stops any that is still in the old cluster. A restored one [does the same](../docs/recovery.md#restoring).
- The node that went on notes the old cluster in `given-up-by-NAME.txt` beside its `node.pem`. If it later starts on a store of that cluster, as after a rollback, that store has no say. Take the line out to go back to the old cluster.

So the old nodes save only while the new cluster is down or out of reach, and only in these cases:

- After a restore, a client has the old cluster file or has not been restarted, or the old cluster has taken over eight tokens since the backup.
- The voters that a token gave up were only cut off, and never stopped.
- The token went to an old disk of a voter that has run on another machine since, or of one that was replaced under an earlier release.
- The whole machine that took the token was rolled back. Its data folder is enough if it could not write that note.

To the old nodes, [each is just a power cut](1826-what-needs-an-outside-fence.md).

### A damaged store

If there are other voters, a node renames a store that is damaged or lacks a file to `control/store.damaged-TIME`, logs an error, and fetches a new one.
If every voter had stopped, saving first [waits for the token](../docs/recovery.md#a-voter-that-does-not-come-back).
Delete the old folder once `hopstep status` shows all the voters up. An only voter refuses to start, and needs a backup.

### Founding anew

Give every node an empty data folder, start one with `--found`, and start every node on its join list. It founds a cluster once all of those have said that they know of none.
An old witness [refuses it](../docs/recovery.md#a-cluster-that-is-refused) until you give the token. If that is missing, saving [waits](../docs/recovery.md#while-the-witness-is-away).

A node that lists no other cannot ask, and may be a founder that has lost its disk while its cluster is down. So it founds one only if there is an empty file `first-start` in its data folder, or beside `node.pem`. It deletes that file.

### Shrinking

With five nodes or more left, [drain](../docs/cluster.md#stopping-a-node) each node that is to go. The number of voters never falls by itself, so five nodes that are drained down to three need all three.
To have fewer voters, drain down to a bare majority, restart it, and go on without the others. That loses nothing, as long as you put no old disk back meanwhile: a bare majority confirms only what each of its voters has.
