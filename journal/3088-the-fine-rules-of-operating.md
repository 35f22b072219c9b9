# The fine rules of operating a cluster

Subject: Operating and security

The manual's pages on [clusters](../docs/cluster.md), [operating](../docs/operating.md), [security](../docs/security.md) and [deploying](../docs/deploying.md) say what most users need. These are the full rules as of 0.7.0, in the terse wording that the manual had [before it was halved](3089-halving-the-runtime-manual.md). Where the two differ, the manual is the later.

## Running a cluster

### On one machine

**`up`** starts nodes `n0`, `n1`, ... as detached processes on free loopback ports, each with `--workers` task slots
(by default as last time, or else the cores shared out) and the [`--memory`](../docs/tasks.md#memory) that it may use. `--zones K` puts the first N/K nodes in [zone](../docs/cluster.md#zones) `z0`, the next in `z1`, and so on.
A node keeps its zone until you give another K. `up` returns when every node serves and knows all the others,
and the control group has its voters, spread over the zones. If a voter or its store is missing after a `down`, it says that [saving waits](../docs/recovery.md#a-voter-that-does-not-come-back). It fails at once if a node is draining, and names it. It gives up after 60 s and 0.2 s more for each node, and leaves them running.

`--witness DIR` gives the cluster a [witness](../docs/recovery.md#the-witness), even while it runs. The folder must be outside `--dir`, and later runs keep it.

Run it again to restart the nodes that were killed, stopped or wiped, or with a larger `--nodes` to grow. A node
that is frozen by `SIGSTOP` counts as down, and is killed first. A node gets its old port if that is still free;
`cluster.json` always has the present ones. [Saved jobs](../docs/saved-jobs.md#guarantees) says how many disks a cluster
can lose. If every disk is empty, `up` starts a new cluster, unless `hopstep node` has ever added a node to this one. It then waits for those nodes, which may hold the store. With a witness, a new cluster [needs a token](../docs/recovery.md#founding-anew).

**`down`** kills each node with its workers, and waits until they are gone. Saved jobs stay on disk, and the next `up`
carries on with them. It finds nodes by their command lines, so it never signals a stale pid. Remove the folder, and any witness, to
forget the cluster.

| in the folder | what it is |
|---|---|
| `cluster.json` | the nodes' addresses, the credential to show them, and any witness |
| `authority.pem`, `node.pem`, `operator.pem`, `revoked.txt` | see [security](../docs/security.md) |
| `n0/`, `n1/`, ... | data folders: `node.log`, `audit.log`, the control group's store in `control/`, and clients' files in `hopstep-cache/`, which each start empties |
| `up.json`, `up.nodes`, `up.lock` | what one `up` leaves for the next |
| `has-other-nodes` | made when a node joins that `up` did not start. Delete it once all such nodes are gone for good |

### Status

`hopstep status` prints a table, and `hopstep status --json` prints `{"nodes": [...], "leader": "n0", "saving_waits": null, "witness": null}`. It needs one
live node, and fails if there is none.

| field | meaning |
|---|---|
| `name`, `address`, `pid`, `data_dir` | as of the node's latest life. The pid leads a process group, unless a script started it in a terminal's foreground. Its workers are below it in groups of their own, and die with it |
| `state` | `up` or `lost`. A node is lost once it has left, or been [silent for 3 s](../docs/saved-jobs.md#failure-detection) |
| `left` | whether a lost node stopped cleanly and said so |
| `zone`, `version` | its `--zone` and its release of hopstep, or `null` |
| `fenced` | false if the node may not trace its workers, and so has [no fence](../docs/code.md#the-fence) |
| `draining` | whether it is [finishing its work](../docs/cluster.md#stopping-a-node) to leave |
| `workers` | task slots |
| `incarnation` | counts the name's lives, from 1 |
| `voter` | whether it is one of the control group's voters, of which there are at most five |
| `may_vote` | false if it was started with [`--no-vote`](../docs/cluster.md#spot-machines) |
| `quarantined` | whether it is lost, and [kept out until its link is steady](../docs/cluster.md#a-node-that-flaps) |
| `behind` | whether it is or is becoming a voter, and its store has not caught up since it started, or has since stopped making progress |
| `leader` | the voter that leads, or `null`. With no leader, tasks run on, but saved jobs and joins wait |
| `saving_waits` | `null`, unless saving [waits for voters](../docs/recovery.md#a-voter-that-does-not-come-back), or the [witness](../docs/recovery.md#the-witness) is away or refuses. Then it has those voters' names as `missing`, the `command` that goes on without them, and the `notice` that the table ends with |
| `witness` | the witness's folder, or `null` |

The cluster forgets the names that have been lost for longest, so machines may come and go under new names. It keeps 100 of them, or as many as there are live nodes if that is more.
A cluster that loses most of its nodes at once lists them all until new names come or its leader changes. A forgotten name that comes back starts at incarnation 1.

### On real machines

Install the same version of hopstep and of Python on every machine and client, with the same [versions of the packages](../docs/tasks.md#versions-of-packages) that tasks import.
Your own modules travel by themselves. Then, on your own machine.

`--witness` names a shared folder, by which the cluster [notices that it was rolled back or replaced](../docs/recovery.md#the-witness). Put it on a file system that outlasts any zone, such as regional NFS,
and mount that at this path on every machine before its node first starts. Make the folder first. If your own machine cannot reach it, the new cluster saves only once you have run the command that `hopstep status` shows.

A few nodes are enough in the file, as the rest are learned from them. Copy `cluster.json` and `node.pem` to
`/etc/hopstep` on each machine, and open the one TCP port. Only the user who runs the node should be able to read that folder. Let that user write it too, as a node keeps
[revocations](../docs/security.md#credentials) and [clusters that it has given up](../docs/recovery.md#nodes-that-are-given-up) there, out of reach of a rollback of its data folder. Clients and other commands need
[a user's credential](../docs/security.md#credentials) too. A debugger needs to
reach only one node, but steps faster if it can reach them all.

Nodes may start in any order or all at once, and one that is waiting says for what. The leader lets 16 join at a time, or 2 while the voters are [swamped](../docs/saved-jobs.md).
One whose calls time out tries again less often, up to about half a minute apart. A node joins only when the leader can connect to its address.

Give `--found` only once. A node that has it and an empty disk first waits for every node on its join list to answer, and joins instead if any knows of a cluster. To start it before the others,
copy the file `first-start`, which `credentials create` wrote, to that machine too, beside `node.pem`: it then waits only 10 s. A node that lists no other [always needs that file](../docs/recovery.md#founding-anew). The first node that serves deletes that file, so keep it out of machine images.
A founder that lists no other node notes the later voters in `voters-of-NAME.txt` beside `node.pem`, so that a rollback of its data folder shows. If it cannot write there, no node joins it until it lists one.
[Backups and recovery](../docs/recovery.md) has the steps for a restore, a lost majority and shrinking.

| option | default | meaning |
|---|---|---|
| `--data-dir DIR` | required | the log and the store. It is locked against a second node |
| `--name NAME` | the host name | 1 to 64 letters, digits and `.` `_` `-`. A name that comes back is the same node in a new life |
| `--zone NAME` | none | the [machines that can fail with it](../docs/cluster.md#zones). The same characters as in a name |
| `--no-vote` | | never give it a vote: see [spot machines](../docs/cluster.md#spot-machines) |
| `--listen HOST:PORT` | its address in the cluster file, or else `127.0.0.1:7411` | if a host name other than `localhost` gives loopback, as a Debian machine's own does, the node listens on every interface |
| `--advertise HOST:PORT` | its address in the cluster file, or else where it listens | needed with `--listen 0.0.0.0:7411` or behind NAT |
| `--join HOST:PORT,...` | the cluster file's nodes | any live node will do |
| `--credential FILE` | `node.pem` beside the cluster file | with this and `--join`, no cluster file is needed |
| `--workers W` | one for each core | task slots, at most 1,024 |
| `--memory SIZE` | what the machine or the node's cgroup has free, less a twentieth of it all | the [memory](../docs/tasks.md#memory) that the node, its values and its tasks may use. Give it if the cgroup has only `memory.high`, or shares its limit with others |
| `--metrics ADDRESS` | off | see [Logs and metrics](#logs-and-metrics) |
| `--accept-data-loss TOKEN` | | go on without [a missing voter](../docs/recovery.md#a-voter-that-does-not-come-back), after [a lost majority](../docs/recovery.md#a-lost-majority), or against [the witness](../docs/recovery.md#the-witness). `up` takes it too |
| `--drain-for TIME` | `60s` | how long `SIGTERM` lets this node's tasks finish |
| `--max-hold SECONDS` | none | how long a debugger may [keep a production job paused](../docs/debugging.md), in all. `up` takes it too, for the nodes that it starts, and keeps it |
| `--retention TIME` | `1day` | how long a saved job's result is kept. Give every node the same |
| `--store-limit SIZE` | `8GiB` | past this, new saved jobs are refused. Give every node the same |

A node that learns it was declared lost kills its workers and joins again by itself, under the same pid.

Workers inherit the node's environment and working folder. If a deploy replaces that folder, new workers start in the new one.

#### Large machines

A node of 8 slots or more starts up to four extra threads while its tasks come too fast for one, and the gauge `ring_threads` counts them.
With tasks of about 0.1 ms, one node of 32 slots does [only half to two thirds](2881-what-limits-a-large-node.md) as much as 32 nodes of one, and four nodes of 8 do nine tenths. So give such a machine several nodes. With tasks of 1 ms, a node of 8 slots does a tenth more than 8 of one.

#### Zones

Give each node `--zone`: its cloud zone, rack, or whatever else can fail as one. With three zones of at least two nodes each, the cluster goes on saving and running jobs when any one is lost.

| what | with zones |
|---|---|
| Voters | They are spread as evenly as there are nodes for: 2, 2 and 1 over three zones. The order of booting does not matter |
| A zone joins or comes back | Votes move to it one at a time. Each move copies the store, and takes under a second if that is small. Each client's [cell](../docs/tasks.md#where-tasks-run) takes an eighth of its size there each second until its lost nodes are replaced, and then moves as many every 10 s |
| A zone is lost | Saving resumes in about 3 s. Its votes then go to the other zones, 3 and 2, so a second zone's loss may stop saving |
| A node is lost or falls silent | Its tasks' retries and backup attempts go to other zones, and so do its saved jobs. A crash or a timeout on a live node avoids only that node |

With two zones, one always has most of the voters. `hopstep status` warns of any such zone. Nodes with no `--zone` count as one zone for the votes.
List nodes from every zone in `cluster.json`, so that a new client can always reach one. `status` warns of a file that lists only one zone. Saving also needs the [witness](../docs/recovery.md#the-witness), so keep that out of any one zone. [Scale](../docs/scale.md) has the figures.

#### Spot machines

Start a node with `--no-vote` if its machine can be taken away. It runs tasks like any other, and keeps no store, so any number of such nodes can go at once.

| what | with `--no-vote` |
|---|---|
| Voters | [Their number](../docs/saved-jobs.md#guarantees) goes by the other nodes alone, so keep five of those. `status` warns if there are too few |
| Founding | `--found` and a restored folder are refused, as the first node must vote |
| A voter is restarted with it | It keeps its vote until another node has copied the store, and then deletes its own. If no node can, the vote stays, and `status` says so |
| Saved jobs | When such a node is lost, the jobs that it owned go to nodes that may vote |
| [Actors'](../docs/actors.md) names, and what restarts a detached one | Nodes that may vote keep these. While fewer than three are up, spot machines make up the three, and keep that place for their lives |
| Draining | The last voter cannot be drained while such nodes are up. Those that are lost do not count |

List only lasting nodes in `cluster.json`. Give `--drain-for` less than the provider's notice, and send `SIGTERM` when that comes.

#### A node that flaps

Each eviction costs the node's tasks a retry. So a node that is evicted for silence, joins again by itself, and falls silent again within 30 s is **quarantined**.
It joins once it has answered the leader for 5 s with no gap. That time doubles with each further flap, up to 40 s. `hopstep status` names such nodes, and their logs say how long they wait.

Restart the node to end its quarantine. A node that still has its vote, or is needed in a lost voter's place, is let in at once. So no voter is kept out of a cluster that has no spare node.

#### Stopping a node

The node takes no more work, hands its queue to the others, finishes its tasks and saved jobs, and leaves. The command succeeds once the node has said
that it finished, and a majority of the voters stay and have every saved job. Its disk is then no longer needed, unless the last line says
that it is still a voter, as when no node was there to take its vote. No task fails or runs twice. Meanwhile:

- Tasks that name it with `node=` run elsewhere, and its clients and sessions move to another node. It waits up to 50 s for a client that is suspended.
- A voter hands its vote to a node that has none, and its leadership to another voter. It waits up to 2 minutes for the store to be copied, and with no limit if the majority needs its vote, even if its only successor is lost meanwhile. A voter that is `behind` does not count towards that majority.
  The vote goes to the node that was last drained and restarted, so a rolling restart moves each vote about once.
- A saved job that it has taken over from another node, and that no node can run just now, goes on waiting under its next owner.
- It waits for values that are on their way, and for those that a task elsewhere holds a ref to. Its log says so.
- It waits for a task whose child fits only a node that is away. Its log does not say so.
- It waits for a paused task that it runs, or whose ancestor it runs. That session gets `machine_draining`.

`SIGTERM` does the same for up to `--drain-for`. After that, or on a second `SIGTERM` or Ctrl-C, the node kills its workers and
leaves, and their tasks are retried at once. A drain cannot be called off: start the node again. Ctrl-Z suspends a node and not its tasks, so it counts as a silent machine.
A node that a signal stopped is expected back, so remove a voter for good with `hopstep drain`. Otherwise the next full stop may [wait for it](../docs/recovery.md#a-voter-that-does-not-come-back). A drain of such a node succeeds and changes nothing, so start it first.

The command fails if the node is lost or stopped first. Keep its data folder then, and drain it again if it comes back.

`hopstep drain` is refused if the nodes that stay could not make a majority of the voters. The last node can be drained if all others have left on purpose,
and the saved jobs then stay in the data folders. To stop a whole cluster, send every node `SIGTERM`. A voter that the majority needs
then keeps its vote, within its `--drain-for`, until the other nodes have saved their jobs' results.

#### Voters in a large cluster

Every node's heartbeats go to the five [voters](../docs/saved-jobs.md). So they are **dedicated**, and get no other work, while 100 or more nodes are up
and they hold at most a twentieth of the slots. A smaller cluster uses them like any node.

| work | on a dedicated voter |
|---|---|
| tasks | only those that name it with `node=`, or that no other node can take. Their workers are nicer by 10, so heartbeats come first |
| relaying between nodes | only when other ways have failed |
| a client or session | moves to another node, unless it named this one. If it can reach no other, it stays, and tries again up to a minute apart |

A dedicated voter can still inherit a lost node's saved jobs, and it answers an attach or a catch like any node.

#### systemd

Found the cluster by hand first, as the `hopstep` user, with [`first-start`](../docs/cluster.md#on-real-machines) beside `node.pem`. Stop that node with Ctrl-C once it serves. Then install this
as `/etc/systemd/system/hopstep.service` on every machine, and run `systemctl enable --now hopstep`. It names each
node after its host, so use host names in `credentials create`. While a look-up fails or is slow, a process tries the name's last address.

### Logs and metrics

A node logs to `node.log` in its data folder, and to standard error if you started it yourself. `HOPSTEP_LOG=debug` or
`HOPSTEP_LOG=hopstep_node=debug` says more, and never less. `HOPSTEP_LOG=turns=debug` logs each time that the node was busy for over 10 ms in one go. Once the log is over 16 MiB, its last 16 MiB replace `node.log.old`, and it
starts again. [`audit.log`](../docs/security.md#what-is-protected) is never cut. If logrotate renames either file and creates another, the node moves to that within a second. A renamed log is never cut.

`--metrics 127.0.0.1:9411` serves Prometheus metrics at `/metrics`, with no TLS and no credential. Each name begins
with `hopstep_`, and has a help line. `task_run_seconds` and `task_queue_seconds` are histograms.
[`hopstep top` and `hopstep failures`](../docs/operating.md) break the figures down by user and function.

The same address serves probes. `/healthz` gives 200 while the node's loop runs, even if it waits to join. `/readyz` gives 503 until it has joined, and once it drains. A node with no leader stays ready, as tasks run on.

`function_attempts_total`, `function_failures_total`, `function_seconds_total` and the histogram `function_run_seconds` have the label `function`. The seconds also have `phase`: `queue`,
`startup`, `cpu` or `waiting`, [as in `top`](../docs/operating.md#load). A node labels the first 100 functions that it runs. Later ones, and names of over 128 bytes, count as `(others)`.

## Seeing and steering

`top`, [`actors`](../docs/actors.md#listing-actors), `stack`, `logs`, `failures` and `cancel` ask every node directly, and work in the build without the debugger. An `engineer` sees all load, but only
their own actors, stacks, logs and failures, and cancels only their own jobs. The [`oncall` role](../docs/security.md#credentials) lifts both limits.

### The web view

`hopstep web [--port P]` serves all of this but `cancel` on 127.0.0.1, and prints its URL. It only reads, and fetches nothing from outside.

| view | after the `#` | shows |
|---|---|---|
| Cluster | `/cluster` | Charts of load, failures and task times since the command began, for up to 30 minutes; nodes by zone; the oldest tasks; functions and clients |
| Jobs | `/jobs` | Those that are running, and those that were recorded |
| A job | `/job/JOB/TASK` | Its tree and timeline, with each ended task's time in the queue, and a search. A task has its arguments, result, stack and logs, and the command that opens it in the debugger |
| Failures | `/failures/FUNCTION` | Each group, with its latest traceback, and the [failed saved jobs](../docs/operating.md#failed-saved-jobs) |
| Actors | `/actors` | The live actors, with their names, restarts, resources and unanswered calls. Each leads to its stack and logs |
| Sessions | `/sessions` | Who is debugging, with their jobs and paused tasks |
| Search | `/search/TERM` | The running, recorded and saved jobs, the failures and the log lines that match the box at the top. A term is `KEY=VALUE`, a label's whole value or the start of an id, in quotes if it has spaces |

- It uses your credential, and **whoever has the URL's token sees what you can.** To share a view, send the part from the `#`, which works after anybody's own URL.
- From a laptop, forward the port, as by `ssh -L 8265:127.0.0.1:8265 HOST hopstep web --port 8265 --cluster FILE`. A request for any host name but `127.0.0.1`, `[::1]` or `localhost` is refused.
- The command asks for the load every five seconds, however many pages are open. The other views ask the nodes once, as they open or when you press Refresh.
  Sixty separate commands cost each of five idle nodes [0.7 to 1.2% of a core](1263-sixty-web-views.md), in a release build on one busy host. The aim is under 1%.
- Each point of the charts of failures and times covers the minute before it, and all functions. A task's time includes its waits.
- A job that is not recorded shows only its live tasks. A timeline goes by each machine's own clock, and shows a pause only while it lasts.
- A table shows 200 rows, and a log its last 5,000 lines. The build without the debugger has no web view.

### Finding an order

`--label KEY=VALUE` keeps only the work that has that [label](../docs/tasks.md#labels). If it is repeated, all must hold. The nodes do the search, so it also finds what a full listing would leave out.

| command | finds | for as long as |
|---|---|---|
| `hopstep jobs --label order=O-17` | Its running jobs. If there is none, it shows the recorded ones, except with `--json` | They run |
| `hopstep jobs --finished --label order=O-17` | Its jobs that have ended | [Their records](../docs/records.md) are kept |
| `hopstep jobs --saved --label order=O-17` | Its [saved jobs](../docs/operating.md#failed-saved-jobs), in any state | Their results are kept |
| `hopstep failures --label order=O-17` | Each of its failures | [Those](../docs/operating.md#failures) are kept |
| `hopstep logs --label order=O-17` | What its tasks have printed, with their jobs' ids | [The lines](../docs/operating.md#logs) are kept |

`jobs` gives each job's outermost task that has the labels, so one order is found in a batch too. From Python it is `s.jobs(labels={"order": "O-17"}, finished=False)`.

The JSON rows of `jobs`, `tasks`, `failures`, `stack` and `logs` have `labels`, exactly as they were given. Tables quote and escape a label that has spaces or control codes.

### Load

`hopstep top` is a live view that refreshes every second. `q` quits, Tab picks a table, and the arrow keys scroll it. In a pipe it
prints once, and `--json` prints `{"nodes": [...], "clients": [...], "functions": [...], "old_tasks": [...]}`.

Its first lines name what makes work slow: the client with the longest queue, the function in which most errors begin, the oldest task that has run for
twice its function's median, and nodes that are silent, have stalled, are slow, are short of memory or have paused tasks.

| column | in JSON | meaning |
|---|---|---|
| RUN, WAIT, QUEUE | `running`, `blocked`, `queued` | Tasks that have a slot, wait on a ref or are paused, or wait for a slot |
| DONE, FAIL | `finished`, `failed` | Attempts of the last minute that returned, or that raised, timed out or crashed |
| RATE | `per_second` | Attempts that end each second, over the last 5 to 10 s |
| SHARE | `share` | A client's part of the running tasks |
| MOSTLY | `function` | The function that it has most tasks of |
| P50, P99 | `p50_ms`, `p99_ms` | From an attempt's start to its end, waits included, to within 6% |
| QUEUE P99 | `queue_p50_ms`, `queue_p99_ms` | From its arrival on the node to its start |
| %QUEUE, %START | `mean_ms`: `queue`, `startup` | The part of an attempt's time on its node that it waits for a slot, and that it takes to start a worker and load its code and arguments |
| %CPU, %WAIT | `mean_ms`: `cpu`, `waiting` | The part in which its process computes, and the rest: waits for other tasks, subprocesses, services, disks or a free core |
| MEMORY | `memory_used`, `memory_total` | What a node's workers use, and the most that they could |
| | a client's `nodes` | Where it has had tasks in the last minute |
| | a node's `workers_started`, `values_received`, `values_received_again` | Totals for the `life` that its row names: processes, values of 256 KiB or more, and repeats among those |

A client's queue includes the tasks that it has yet to send; a function's does not. Saved jobs count as their submitter's. Each node reports
its 128 busiest clients and functions.

A worker measures the CPU time of one call of a function every 50 ms, and of every call that takes 200 ms. It estimates the others from those. Attempts that time out or crash are
not in the split.

A node has *stalled* if it came to its messages half a second late or more, as when its machine swaps or is suspended. `stalled_seconds` is its longest stall of the last minute, and can
be up to a second too low. `old_tasks` has each node's five oldest tasks that have run for 5 s and wait for no other, with `task_id`, `user`, `function`, `node` and `running_seconds`.

#### Slow nodes

A machine can be alive but throttled, or short of CPU. So each node times how long its workers take to answer it, about seven times a second. They answer whatever their tasks are doing.
`lag_ms` is the recent median, and a node is `slow` if that is 10 ms more than four times the other nodes' median.

Within about two seconds a slow node gets only tasks that are pinned to it, and those that would otherwise queue behind nine others. It gets its share back as soon after it recovers.

- A slow disk, or a CPU that runs at a low clock speed, is not noticed. Such a node gets less work only once it has a queue.
- A node with no worker has nothing to time. So a minute after its last task, a slow node is tried again for a second or two.
- A slow node still relays for the clients that are connected to it, and still owns its share of saved jobs.

### Stacks

`hopstep stack ID` shows where a task is, or each running task of a job. Tasks with the same stack are listed together.

The node reads the frames from the worker's memory. So the task is not paused or sent a signal, and it can be in native code that holds the GIL.
Threads that the task started are shown too, unless it has `shares_process=True`. Variables and native frames are not shown.

`--json` prints `{"tasks": [...]}`, with `queued`, `omitted` and `silent_nodes` for what is left out. A row has `task_id`, `job_id`, `function`, `attempt`, `node`,
`pid`, `running_seconds`, `frames`, `threads`, and `error` if the stack could not be read. Frames are innermost first, and have `function`, `file`, `line` and `source`.

A line's text is from the code that the task was given, however its file has changed since. A library's is from the node's disk.

- A job has the id of its top-level task, so that id shows the whole job.
- Each node shows up to 256 tasks, and first leaves out those that wait for others.
- An `async def` task that is awaiting shows only its event loop.
- As the task runs on, the innermost frames of one that makes many short calls may come from different moments.
- It needs no privilege, but a process must be allowed to read its descendants. A `kernel.yama.ptrace_scope` of 2 or 3 forbids that, as does a filter
  that refuses `process_vm_readv`. Timeouts and ends for memory then have no stack either.
- A process with over 4,096 threads, or a thread with as many frames, cannot be read.

### Logs

`hopstep logs ID` prints what a task, or all of a job, has lately printed or [logged](../docs/operating.md#log-records). The job may have ended, and its client may have gone. `-f` goes on until you interrupt it.

`--json` prints `{"lines": [...], "silent_nodes": [...]}`. A line has `task_id`, `job_id`, `attempt`, `node`, `stream`, `text` and `time`, which is in seconds since 1970 by its node's clock.

- Each node keeps 16 MiB in memory, until its life ends. The user who has the most there loses their oldest lines first, with no mark.
- One write is cut to 256 KiB. A line that is flushed in parts shows as several.
- What is written straight to file descriptors 1 and 2 is not kept. Nor is a record that only a task's own handler writes to a file.

#### Log records

A task's records go to [its client's handlers](../docs/code.md#logging). `hopstep logs` has a record only as a plain handler of the terminal or of a file writes it, after the client's filters and formatter.
Any other record may hold what the client would redact, so a line gives only its level and place. Add a plain `StreamHandler` or `FileHandler`, before any handler of another class, to have the texts.

A filter can tag each record with its job.

### Traces

If the program uses OpenTelemetry, each task, saved job and call of a method starts with the span and the baggage that were current at its launch. So the spans that it starts have the right parent, in a retry too.

hopstep makes no spans and exports none. Set the tracer provider up in a module that tasks import, or in [`worker_process_setup_hook`](../docs/code.md). A node that lacks `opentelemetry-api`, or has a
[version that is too far off](../docs/tasks.md#versions-of-packages), passes no context on. Only W3C's `traceparent`, `tracestate` and `baggage` travel, whichever propagator the program has chosen.

### Failures

Each node keeps the attempts in which an error began: the task raised, timed out, ran out of memory or lost its worker. A task that only
passes on another's error is not listed, but a job's top-level task is kept, under the job's id. Tasks that succeed cost nothing, and nothing is written to disk.

| command | shows |
|---|---|
| `hopstep failures` | A line for each function, type of error and user, with its count and its latest task |
| `hopstep failures --function NAME` | Each failure of one function, with [its arguments](../docs/security.md#secrets-in-listings) |
| `hopstep failures TASK` | One failure with its traceback, and the call that began its job if that failed too |
| `hopstep failures --json` | `{"failures": [...]}`, newest first, with `hidden`, `omitted` and `silent_nodes` for what is left out |

`--user NAME` and `--since 10min` narrow the list, and `--retried` adds the attempts that were retried. A row of JSON has `task_id`,
`job_id`, `user`, `function`, `args`, `node`, `attempt`, `retried`, `time` (seconds since 1970), `error` and `traceback`.

| what a node keeps | limit |
|---|---|
| Failures | 1,000, for 24 hours, or until the node's life ends |
| A message; a traceback | 1 KiB; 16 KiB. The middle is cut |
| Code, arguments and the values of refs | 256 MiB, and 128 MiB for one call. What calls share counts once. A node that is short of both memory and disk drops them |

Room is made in the largest group, oldest first, so a flood of one error displaces no other. A failure whose arguments have gone is still
listed. A task that was lost with its machine is not listed, as that machine held the record. But an [unread child](../docs/tasks.md#refs-and-values) that is lost for good is, as an `ObjectLostError` on the node that reports it.

`TaskTimeoutError`, `OutOfMemoryError` and `WorkerCrashedError` end with the task's stack, cut to 32 frames, and `failures` shows that as the traceback. There is none
if the worker exited or was killed from outside, or if it crashed after the task called `faulthandler.enable()`, which sends the report to `node.log`.
A node spends at most a twentieth of its time on these stacks, so in a flood of timeouts only some have one.

### Replaying a failure

This runs the failed call again on the cluster, with the code and arguments that it had, and stops where it raises. The original client and
its files may be gone. To step through it, set a breakpoint and type `replay`, which starts another run. `into` and `follow` work as in any
marked job. From Python, `ref = s.replay(task_id)` does the same, and `s.wait()` gives the stop. It raises `TaskFinished` if the call is not kept.

Give the job's id in place of the task's to replay from the top. It stops in the same child, and `up` then shows who called it and why.

**The task's outside effects happen again**, and so do those of all that it launches. The original's result never changes.

A replay is a new job of your own, with no retries and no timeout. It sees today's files, services and installed packages, so it may
succeed. There is no stop if the call itself returns, and only its result cannot be pickled or does not fit `num_returns`. A ref inside the arguments has its value if that was on the node of this or another failed task that held the ref. Reading any other raises `RefusedError`.

To try a fix, add `--code DIR`, or call `s.replay(task_id, code=DIR)`. Each of the job's modules that the folder has is taken from there, with any new ones that those import, and `replay` reads them afresh.
What the client changed after importing a module still applies. In the script itself only the bodies of functions can change, and they can use only the globals that they used before.

### Failed saved jobs

`jobs --saved` lists the [saved jobs](../docs/tasks.md#saved-jobs) that the store still keeps. `--state` takes `running`, `succeeded`, `failed` or `cancelled`, and `--label`, `--user` and `--function` narrow it too.
An `engineer` sees only their own. With `--json` it prints `{"jobs": [...]}`, whose rows have `job_id`, `key`, `function`, `labels`, `error`, `state`, `user`, `ended_seconds_ago`, `retry_of` and `retried_as`.
A key or an error is cut at 1 KiB. A job that 0.6.0 or earlier saved has no `key`, and no `function` either if it ended under that release.

`retry`, or `hopstep.job(id).retry()`, runs a failed or cancelled job's call again as a **new** job of the same user. **Its outside effects happen again.**

- The key then names the new job, and the old id keeps its error. Two retries of one job give one new job. If that fails too, retry it by its own id.
- A job that is running or has succeeded gives `RefusedError`. Another user's job needs the `oncall` role, and each retry is a line in `audit.log`.
- `--code DIR`, or `code=`, runs the folder's modules, [as in a replay](../docs/operating.md#replaying-a-failure). It needs the build with the debugger.
- It first waits until the old job's tasks have ended. `hopstep cancel` of the old job ends those that would not.
- It then waits up to 10 s for the threads and subprocesses that they have left, and for their calls of actors, cancelled ones too. A pool of processes that they have started counts. Past that it is refused, unless you add `--force`. It does not wait for a job that they have submitted.
- It is refused while they may run on a node that does not answer, or that was [evicted in silence](../docs/operating.md#cancelling-a-job), and it names that node. If you know that the machine is off, add `--force`, or `force=True`.
  No lost node counts for a job that raised in its first attempt, if all of its tasks were seen to end and none called an actor or left a thread or a subprocess. That is known while the nodes that owned and began the job live.
- A job that failed under 0.6.0 or earlier has no call to run. Send it again with [`if_failed="retry"`](../docs/tasks.md#saved-jobs).

### Cancelling a job

Each top-level call is a job, so a flood needs `--client` or `--user`. They include saved jobs, and whatever the same programs launch in
the next 5 seconds, when their `submit` raises `RefusedError`. A program that is started afterwards is not affected. The others run on, and can launch again after that: [revoke their credential](../docs/security.md#credentials) to keep them out.

The command cancels what it can reach. It exits with 1, and says why, in these cases:

- The job is not running, or the client or user has none.
- The voters or a node do not answer. It waits some seconds for any silent node, as a task whose parent has ended may be known only there.
- A node that was evicted for its silence has not joined again, as that may be only frozen or cut off. For five minutes it counts for any job, and after that for those that had an attempt there. A saved job that has changed owner counts as having run on each node that was lost in silence in the five minutes before. This is missed if a firewall resets that node's connections, which looks like its death.
- You gave a job's id, and its client does not answer, as when it is suspended, cut off or killed. `--client` and `--user` then print "No answer from" and succeed, once the voters have stored the order. The job's tasks are ended all the same. The voters keep the latest 1,024 cancels that a client may have missed,
  and it obeys them as it comes back. After `--client` or `--user`, that ends every job that it has by then. A client whose clock is ahead of the command's by more than it had run misses such a cancel.

`hopstep.job(id).cancel()` cancels one job, and returns whether any of the job was running. It raises `PermissionError` without the role, and `ConnectionError` if it found none of the job
while a node did not answer. It does not say whether an attempt may run on under an evicted node.

The job's result becomes `TaskCancelledError`, even if its tasks catch that. Then every task of it ends, those whose parents have ended
too. A job that already has its result keeps it. A saved job's cancellation is stored before the call returns, so it waits while the voters
have no leader, or no room on their disks. Jobs that one cancelled job submitted run on. A paused task ends when it resumes.

## Security

### What is protected

- Every connection is TLS 1.3, and both ends show a certificate from the cluster's own authority. Without one, a
  connection ends in the handshake, before any of hopstep's messages is read. This cannot be turned off.
- Only a node's certificate is valid for a server, so an engineer's credential cannot pose as a node.
- A node listens on loopback unless you give it another address. It has one port; the debugger opens none.
- Credential files are made with mode 0600, and data folders with 0700.
- Each attach, caught task, replay, copy, `allow` and release is a line in the `audit.log` of the node that the session connects through, with
  the credential's user. The session itself reports them. Each `backup`, `cancel`, `drain`, `recover`, `retry` and `revoke` is a line there too, and a cancel or a retry that the role does not allow gets one that says so. Tasks' output
  never goes to that file. On a full disk it has 64 KiB in reserve, and up to 16 MiB of further lines wait in the node's memory. Those are lost if the node stops before there is room.
- An engineer sees that other users' jobs run, with their functions' names, but not their arguments, values, printing, stacks, failures or [records](../docs/records.md). The
  node or client that has the data checks the role.
- Each user has keys of their own for saved jobs. `job(id).result()` of another's raises `PermissionError` without the `oncall` role.
  A result that 0.4.0 or earlier saved has no user, so it needs that role even from the engineer who submitted it.
- A process that a task starts, such as a pool's, connects to the task's cluster only with a credential of the task's user, whom `$HOPSTEP_TASK_USER` names. With any other, such as the one that
  the node's `$HOPSTEP_CLUSTER` leads to, it gets a `ConnectionError`. That holds without the variable too, for as long as the task's worker is among the process's ancestors.
- A malformed or oversized message ends its own connection or worker, and nothing else.

### Secrets in listings

To keep a secret out of listings, pass it in a type whose `repr` hides it, such as pydantic's `SecretStr` or a dataclass field with `repr=False`.
`jobs`, `tasks`, `failures` and `describe` run none of your code. They show built-in data, numpy's numbers and plain standard types, such as dates, paths,
`Decimal`, `UUID` and `deque`. Of anything else they show only the type, as in `<Login object>`.

A stop's `args`, the candidates of `into` and a launch's recorded variables follow the same rule. They also show the fields that the generated `repr` of a dataclass, a named tuple or a pydantic model would show.

A secret in a plain string, or in an error's message, is shown. Whoever may debug the task can still read a hidden field, with an expression or by expanding the object.

### Credentials

`issue` needs `authority.pem` beside the cluster file, and no running node. The role is `engineer` by default. It makes a folder (`--out`) with the credential and a
`cluster.json` that uses it: hand that over by a private route. `HOPSTEP_CREDENTIAL=FILE` overrides the credential that a
cluster file names.

`issue` also notes the name and fingerprint in `issued.txt`, so that `revoke` can warn of a misspelling.

`revoke` takes a user's name, which bars that name for good, or the fingerprint that `issue` printed, which bars one
credential and so suits a lost laptop. It returns once the control group has stored it. Nodes then close that
credential's connections and refuse new ones, after restarts too.

The command also adds the name to `revoked.txt` beside its cluster file, and each node to the one beside its `node.pem`. A node reads that file as it starts, so on the same machines a revocation outlasts a restore,
a lost majority and a missing voter. A [witness](../docs/recovery.md#the-witness) keeps revocations too. With none, **copy the file with `node.pem` to new machines,** or a credential that was revoked after a backup works again once that is restored. Its lines bind only the credentials of the authority that they name. A node that cannot write it says so in its log.

Credentials do not expire, and revocation does not apply to nodes. If `node.pem` or `authority.pem` may have leaked, or
someone you no longer trust has run tasks, create new credentials in an empty folder, and restart every node with them.

## Deploying and installing

**The cluster is founded once.** `hopstep-0` founds it only when its disk is empty and the four other listed nodes have all said that they know of no cluster. So if it loses its disk, it joins them, or waits for them.
If every pod had stopped as well, saving then [waits for a token](../docs/recovery.md#a-voter-that-does-not-come-back). No pod can start while the witness's volume cannot be mounted.

### What has been checked

`tests/cluster/test_deploying.py` runs the pod's script as five plain processes, with other paths and addresses. It founds a cluster, asks the probes, stops all, and starts `hopstep-0` first with an empty disk. The witness is a local folder there, and a spot pod's script joins too.
It also runs a laptop in a network namespace that has only the forwarded port. The first four rows on containers were [run in namespaces](2981-names-and-containers.md#containers).

**The image has not been built, and the manifest has not been applied to Kubernetes.** So pods' names in DNS, volumes' owners, rolling updates and `kubectl port-forward` are untried. The manifest fits Kubernetes' schemas.

### What has been run

One x86-64 wheel was installed on Debian 12, outside the checkout and with no Rust on the `PATH`. It ran `hopstep demo` on Python 3.11, and stepped across three nodes on 3.11 and 3.14.

**Nothing was run on macOS, Windows, WSL or aarch64, or through Remote-SSH.** The manual's table for laptops follows from how those work.
