# A map of the mechanisms

Subject: The code's structure, and its reviews

**Problem.** [The architecture page](../docs/architecture.md) had 6,500 words, as each mechanism had added a line and a term. A model-made review of 0.6.0 counted 37 terms beyond its glossary, and several had two meanings.

**Decision.** The page keeps the main paths and one glossary. The rest is below, in its old words, as a map of 0.7.0's source under `crates/`. No test checks these paths.

The source still uses private words that the manual does not. These are the plain ones:

| in the source | in plain words |
|---|---|
| stray | An abandoned attempt; a descendant with no record of its parents; a thread that no task owns; a write to a node's cached file |
| trail | The record that an ended parent leaves of its descendants; the path that a hold has taken |
| lineage | A task's ancestors; a store's history |
| lag | How far a task's clock is behind; a worker's time to answer |
| twin, rival, relative, and *copy* in adoption | A duplicate, or a launch that may be one |
| pace, credit | The rate of a clock, and the time that a result carries |
| heir, title | The next owner, and a claim to own a ref |
| tape | A record |

## The runtime

A node has one runtime however many cores it has. While its driver is too busy, *ring threads* take over the workers' rings: they code and copy the
messages, and wake the workers (`node/src/rings/mod.rs`). Each worker's messages keep their order, and its exit follows them.

The **agent** is the runtime's side of debugging, in a crate of its own. The runtime calls it through the hooks in `runtime/src/agent/mod.rs`.
The agent calls only what `runtime/src/agent/view.rs` lists, and changes only the `debug` field of each record.
A hook's name can differ from that of the function behind it, and `agent/src/hooks.rs` pairs them.
A hook on a task's path declares a test, and `runtime/src/agent/gate.rs` calls it out of line only if that holds. `python/src/debug/gate.rs` does the same for a worker or a client.
The agent and the session's engine each have a folder for each job. Start at the file of the same name beside it.

| job | agent | session |
|---|---|---|
| Marking tasks, and knowing their sessions | `agent/src/marking/`, `agent/src/subscriptions/` | |
| Attach and catch | `agent/src/attach/` | `session/src/engine/attach/` |
| Stops and steps | `agent/src/steps/` | `session/src/engine/stops/`, `session/src/engine/steps/` |
| Retries and adoption | `agent/src/adoption/` | `session/src/engine/adoption/` |
| Stopping timers, timing results, and deciding races | `agent/src/holds/`, `agent/src/credit/`, `agent/src/race/` | |

## Tasks and refs

A *ticket* numbers an attempt on its node. A *blob* is code or pickled functions, which each node fetches once, and a *grant* is a worker's count on a ref. A *guest* is a client or a session.
An offer can be taken back until the worker claims a word of shared memory, the *offer cell*. The node admits tasks that block against its memory (`runtime/src/executor/admission.rs`).

**Refs.** Every ref that a task holds is owned by its own node or by an ancestor's. So a lost owner only matters to work that is being retried anyway.
A ref that outlives its task in a module has its value on the node before that process takes another (`runtime/src/workers/parking.rs`). A shared process's task that takes one sooner runs again if that is cut short (`runtime/src/executor/taken.rs`).
Sending a ref is a *loan*, which the receiver repays when it drops the ref (`runtime/src/objects/loans.rs`).

**Many refs.** The tables of refs go over to pages, so none is ever rehashed whole (`runtime/src/ref_map.rs`). Past 250,000, a value that is only kept is *shelved* in a short form,
which the loss of a peer need not look at (`runtime/src/objects/table.rs`).

**Returned refs.** If a task returns a ref that it made, its caller's owner takes that over, with the call if it is still pending
(`runtime/src/objects/transfer.rs`). After a lost channel the later owner asks the earlier ones again, and runs the call only when none of them is a
member that has it. Earlier owners let nobody read the value until the last owner has sent a *receipt* for it, so the ref has one value.
A ref has one such line. A second caller is only lent it, and a client then joins the line's end before it takes the result (`runtime/src/objects/titles.rs`).

**Unread children.** In a saved job, a task *joins* before it returns: it waits for the unfinished children that its result does not lead to (`runtime/src/executor/joins.rs`).
One that raises passes them up, as refs in its error. Elsewhere a peer above is told of them, and reports their loss (`runtime/src/executor/unread.rs`).

**Large values.** A node writes each to a memory file, which its workers map privately (`ring/src/files.rs`). Nodes pass it down a chain as it
arrives, and its source says when to drop it (`runtime/src/objects/copies.rs`). Large code travels the same way.
Few pieces wait for a peer at a time, as other clients' tasks share the channel (`runtime/src/objects/pacing.rs`).
Arguments, results and other values of over 4 MiB go between nodes in pieces, so one that finds no room fails alone (`runtime/src/executor/large_results.rs`).
A node that is short of memory puts what arrives together in a file (`protocol/src/spool.rs`), and moves what it holds to disk before it ends a task (`runtime/src/executor/relief.rs`).

## Cells

A client needs its own processes and a copy of its tables on every node that its work visits. So all of its tasks keep to a *cell* (`runtime/src/cluster/cells/mod.rs`).
A cluster of up to eight nodes is one cell, and none of the following happens there.

1. **The first task waits** while its owner asks the *keeper*, which is the oldest node that takes work. Owners and members keep a copy of the answer (`runtime/src/cluster/cells/view.rs`).
2. **The keeper takes eight nodes** from every zone, in the order of a hash of the user, the script's name and the node's name. It passes over those that other cells have claimed beyond their *budget* (`runtime/src/cluster/cells/ranking.rs`).
3. **Members sample each client's load** ten times a second (`runtime/src/cluster/cells/meter.rs`). They report it every second or, past 250 nodes, more seldom, and early if they are full (`runtime/src/cluster/cells/reports.rs`).
4. **The keeper sizes the cell** by that (`runtime/src/cluster/cells/sizing.rs`). It replaces lost members by freer nodes, and every 10 s moves a few to a zone that has come back or to freer nodes (`redraw` in `runtime/src/cluster/cells/keeper.rs`).
5. **An owner has each new member get warm** before it sends that a task. It also sends a table ahead to the members that lack it (`runtime/src/cluster/cells/joining.rs`, `runtime/src/warming.rs`).

In a large cell a node compares 17 members, and a client 32. While those are busy, an owner turns to one more for each of its unfinished tasks.
The keeper stores nothing. If it falls silent, the next oldest learns the cells from their users. `hopstep-sim traffic` plays all this on hundreds of model machines (`sim/src/traffic/mod.rs`).

## Steps

A debugged task is *marked*: it carries a `Marker` (`protocol/src/debug/marker.rs`) with its session and its ancestors, and its children inherit that.
Unmarked work has `None` there. When a catch takes one task, the rest of its job gets a *passive* marker, which stops nothing but makes retries ask the session.

1. **The session records the step** (`step` in `session/src/engine/steps.rs`), and sends n1 a `Move`.
2. **n1's agent takes the order** (`take_move` in `agent/src/steps/permits.rs`), and checks that the thread may move (`open_fence` in `agent/src/steps/fence.rs`).
   It needs a lease from the control group, or the session's word,
   to be sure that the task has not been retried elsewhere. Then it tells the tracer (`move_thread` in `agent/src/steps/stops.rs`).
3. **The tracer runs the line** (`step_into` in `tracer/src/motion.rs`), and flags each launch on it (`launching` in `tracer/src/search.rs`).
   The agent gives each a marker, and keeps it from being sent (`mark_launch` in `agent/src/marking.rs`).
4. **The tracer names the child** once it is known which launch is meant. The agent puts the step's id in that task's marker, and lets all
   the launches go (`free_launches` in `agent/src/steps/halt.rs`). The child goes to a *warm node*, one that has run this session's tasks or was told to
   prepare (`choose_warm_node` in `agent/src/marking/warm_nodes.rs`).
5. **n2's agent finds the marker** in the `Run` (`mark_arrival` in `agent/src/marking.rs`). If the session is new to it, it subscribes, and the attempt waits
   for the breakpoints (`subscribe` in `agent/src/subscriptions.rs`). The attempt queues in the session's lane, whose slots are apart from production's.
6. **n2's tracer pauses** before the first statement (`pause` in `tracer/src/stop.rs`). The agent frees the slot (`note_paused` in `agent/src/steps/stops.rs`).
7. **A *hold* goes up the tree**, and stops every timeout that waits on the child (`settle_attempt` in `agent/src/holds.rs`). It carries a `Pace`,
   the speed at which those timers now run. It takes the path that the result would take, and leaves earlier. So a timer that fires before the hold arrives would have fired without the debugger too.
8. **The session shows the landing** (`on_paused` in `session/src/engine/stops/admission.rs`). n2 tells it of the pause once the hold has passed every
   ancestor's machine, or after 250 ms (`show_when_held` in `agent/src/holds/showing.rs`). Usually n1 has said so with the `Run`. That limit is only for the hold. If the task may have a
   [backup attempt or another copy](#other-mechanisms), the session also waits for that to end or stand still.

Until the step lands, the session polls its peers at least once a second (`poll_steps` in `session/src/engine/steps.rs`). Each names the others that the
step needs, and those that it cannot reach. The step fails with any of them, or with a link between two (`session/src/engine/steps/failures.rs`).
An order to move runs out unless the session renews it, and `MachineLost` waits for that. So a step that has failed never moves its thread.

**`follow`** goes the other way. It arms the result at its owner, the *arbiter* (`arm` in `agent/src/steps/follow.rs`). A marked result names its arbiter wherever it goes,
and each reader *claims* the read there before user code sees the value (`arbitrate` in `agent/src/steps/claims.rs`). Exactly one is told to stop.

## Adoption

1. **The voters evict n1** (`control/src/replica/detector.rs`, `control/src/replica/eviction.rs`), and every runtime hears of it
   (`on_peer_lost` in `runtime/src/input.rs`).
2. **The client retries `quote`** (`retry_tasks_on` in `runtime/src/owner/tasks.rs`). Crashes, timeouts and lost machines all
   come to one decision (`retry_or_fail` in `runtime/src/owner/tasks.rs`). Meanwhile n2 gives up the attempts that n1 owned
   (`abandon_attempts_of` in `runtime/src/executor/attempts.rs`). For unmarked work that is all: the new attempt is placed as in step 3 of a task, and launches
   its children afresh. It may even have had a *backup* attempt since n1 fell silent (`runtime/src/owner/backups.rs`).
3. **n2 keeps `price`**, because it is paused (`defers_abort` in `agent/src/adoption/orphans.rs`). It is now an *orphan*: an attempt with no owner.
4. **The client holds the new attempt back** and tells the session, because `quote` is marked (`ask_to_retry` in `agent/src/adoption/retries.rs`). Only the session knows every stop.
   It enters the orphans below the lost attempt in a table, and allows the retry (`on_retrying` in `session/src/engine/adoption/retries.rs`).
5. **The new `quote` runs on n3**, and launches `price` again. Each launch below a marked retry waits at its owner, and asks the session
   (`asks_first` in `agent/src/adoption/launches.rs`).
6. **The session compares *keys*.** A key covers all that a result can depend on: the code, the closure, the options, the arguments and their refs' values
   (`agent/src/adoption/keys.rs`). The launch then gets one of three answers (`decide` in `session/src/engine/adoption/launches.rs`):

   | an orphan of the same function has | the launch |
   |---|---|
   | the same key | adopts the orphan |
   | another key, and the launch repeats another call of the lost parent's | runs |
   | any other key, so the launch may be the same call with a new time or seed: its *twin* | waits while the orphan is paused, and then runs |

7. **n3 adopts `price`.** It sends n2 an `Adopt` in place of a `Run`, and the attempt changes owner in one step (`adopt` in `agent/src/adoption.rs`).
   From then on it has the new launch's refs (`agent/src/adoption/renaming.rs`), and so do its children that wait for one (`agent/src/adoption/lent.rs`). The engineer's stop has not moved, and after the resume `Done` goes to n3.

Of a stop and its twin, the second to come gives way: a launch waits, and a stop is passed (`session/src/engine/adoption/rivals.rs`). So while a retry has a stop,
all launches in its job ask. A retry's refs have new ids, but the old hashes, and the old text if a paused task has kept some (`for_attempt` in `protocol/src/ids.rs`).

## Clocks

A *hold* stops timers during a pause. *Clocks* decide afterwards what would have happened without it. Each attempt and result that a pause has touched has one, whose *lag* behind real time travels with holds.

| rule | where |
|---|---|
| An attempt goes at the slowest pace of what it waits for, and its `timeout=` at that of its descendants too. A pace carries its *trail*, so one that comes round a ring of waits is ignored | `agent/src/holds.rs`, `protocol/src/debug/trail.rs` |
| A launch or a `submit` begins as late as its caller. A result carries the time at which it would have ended, and a saved job ends with the last ref in its result | `agent/src/credit.rs`, `agent/src/credit/jobs.rs` |
| A wait sets its task's clock back to that of a late result, and forward again when it ends. The task's own result comes no sooner than its latest wait's end | `agent/src/race/clock.rs` |
| A `wait` lasts while a pending result could still be among the first. A timeout is put off for a late result, and fires for one that came too late | `agent/src/race.rs`, `agent/src/race/deadlines.rs` |
| Futures complete by the task's clock, which runs on until the task looks at one. Lag from a future or another thread makes a later result too late only if the task was seen to be blocked | `agent/src/race/futures.rs`, `agent/src/race/guesses.rs` |
| A loop that may be polling for a paused task has its turns taken off the clock. Its bytecode says whether it may be | `agent/src/race/polls.rs`, `python/src/debug/clock/polls.rs` |
| From its first marked task or word of a clock, a worker redirects the interpreter's waits in libc. One that runs out only in real time is made again. Sockets and pipes are left alone | `python/src/debug/clock.rs`, `python/src/debug/clock/waits.rs` |
| `time.monotonic` gives the real time, but once a pause has touched the task, the difference of two readings leaves out the lag | `python/src/debug/clock/functions.rs` |
| A hold that may not have reached a saved job's owner goes to every node, and on to its clients | `agent/src/holds/unheard.rs` |
| A client has no clock, but one thread's unbroken run of waits carries its lag along | `agent/src/race/turns.rs` |
| A parent's `timeout=` is charged for its waits on other tasks, but not for its own code | `agent/src/race/uncharged.rs` |
| A result carries how much of its time faults took. A retry or an adopted attempt takes that on only from its own later children | `agent/src/race/timelines.rs` |
| A retry whose last attempt was waiting for a pause begins where that attempt did | `agent/src/credit/owner.rs`, `agent/src/race/replay.rs` |
| A result that nobody timed may have been held up by all of its reader's lag, so it misses no deadline | `earliest` in `agent/src/credit.rs` |

## The store

Each voter has a Raft log and the state that it leads to (`control/src/store/mod.rs`). They hold types of their own, whose bytes a test pins, so messages can change
with no migration (`protocol/src/stored.rs`).

**Restarts.** A disk that was rolled back looks sound. So after every voter has stopped, no store is written until every voter has answered with its own, and the newest log then wins
(`control/src/replica/verdict.rs`). A majority is enough only if one of them never stopped, and each of the others has a disk that its machine's memory vouches for (`control/src/store/notes.rs`).
A voter that was frozen for longer than a lease counts as one that stopped (`control/src/replica/thaw.rs`).
The membership names each voter's store by an id, so a store whose name has since run on another counts for nothing (`control/src/replica/store_ids.rs`).
An operator's token acts once. It ends the wait under a new cluster id, so no id has two histories.
Meanwhile an *interim group* on throwaway stores keeps the membership, so that tasks run, and then hands the nodes' lives back (`control/src/interim.rs`).

**Votes.** Raft's membership names each voter's store, so an old disk of the same name has no vote. The leader treats a voter in too crowded a zone as it does one that is draining: it votes on until a successor has caught up (`control/src/replica/spread.rs`, `control/src/replica/repair.rs`).
Each name has a row of its own (`control/src/store/members.rs`), which the leader drops once many other names have been lost since (`control/src/replica/forgetting.rs`).

**Joiners.** A joiner marks its TLS hello. A listener serves it last and says so, and it calls nobody else meanwhile (`net/src/line.rs`). The leader lets a few in at a time, and each keeps its place until it has a lease (`control/src/replica/queue.rs`).
In a crowd, joiners copy the roster from members (`control/src/replica/copying.rs`).
One that has kept falling silent must first answer for a while (`control/src/replica/quarantine.rs`).

**Listing and retrying.** Each saved job has a small row, which the leader reads in pages (`control/src/store/jobs/listing.rs`). A retry is an ordinary save, under an id that follows from the old job's, and a table maps only the keys that were retried (`control/src/store/jobs/retrying.rs`).
It need not fear a lost node if the old job's trail ended unbroken (`runtime/src/survey/accounts.rs`).

**Backups.** The leader serves the state's rows as they were at one moment, in pieces, and writes nothing (`control/src/replica/backups.rs`).
A restore makes the store of a new cluster from them (`control/src/store/backup.rs`), whose leader keeps calling the old nodes to stop them (`control/src/replica/predecessor.rs`), unless a witness does that.

**The witness** is a folder outside the cluster, with one file whose name is the random *stamp* of the last confirmed entry (`control/src/witness/folder.rs`).
The leader answers only once it has renamed that from a stamp of its own history to its latest (`control/src/replica/witness.rs`). A restore or a token begins a new *era*, and may take the file from the one that it ends (`control/src/witness/history.rs`).

## Module state

[Settings travel, and set-ups run in the worker](../docs/code.md). The client follows a task's bytecode, and runs none of it, to find what it reads and writes (`python/src/state/rule/walk.rs`).
What it only reads travels at the end of the bundle, so each state has its own workers (`python/src/state/mod.rs`). Each launch looks for changes to it (`python/src/state/watch.rs`).
What it writes is the worker's own, and the task gets `StateError` if the client has set that by other code (`python/src/state/rule/conflicts.rs`).

## Other mechanisms

The rest of the debugger:

- **Attach.** The marker goes down a running job's tree, and withdraws any backup attempts (`agent/src/attach.rs`). Then every node is asked for tasks whose parents have ended (`agent/src/holds/parentless.rs`).
- **Catch.** Workers test live traffic, and the session grants exactly as many matches as were asked for (`agent/src/attach/catch.rs`, `session/src/engine/attach/matches.rs`).
  Until its first match, only the session's gateway pings the session or gets its edits (`subscribe_at_rest` in `agent/src/subscriptions.rs`).
  For a line or a result, a task is *watched*: it stays unmarked and untraced, and only the code that the catch names gives events (`tracer/src/watches.rs`).
  A snapshot is sent at once, and the reprs that need user code follow from a forked copy (`tracer/src/snapshots.rs`).
  No call is told of a catch by slowness. The agent reads the workers' seats (`agent/src/attach/slow.rs`), and asks about each call that is due (`agent/src/attach/examinations.rs`).
- **Limits on pauses.** A node counts the time for which it has a production job paused, and then tells every peer to *detach* that job, as a session's end does to all (`agent/src/attach/limits.rs`).
  The session passes the count from node to node (`session/src/engine/attach/limits.rs`).
- **Records.** A recorded task's worker writes what it reads on a *tape* (`python/src/debug/tape/mod.rs`), which its node keeps in a ring (`runtime/src/tapes/mod.rs`).
  To open one, the session launches it as a marked call through a client of its own (`session/src/past/player.rs`), and a confined worker answers itself from the tape (`python/src/debug/tape/replay.rs`).
- **Copies.** A node sends the session a matching call (`agent/src/attach/copying.rs`), which the session launches with a `Confinement` that every descendant inherits (`session/src/past/copier.rs`).
  Its workers confine themselves before any import (`python/src/debug/confined.rs`). A supervisor thread answers their calls on files from a layer (`confine/src/files.rs`), and any other effect becomes a stop (`tracer/src/effects.rs`).
- **Private actors.** The instance has the marker and stops, while each call carries its steps and goes at the instance's pace (`agent/src/actors.rs`, `tracer/src/methods.rs`). Another's call unmarks it
  (`agent/src/actors/sharing.rs`). If an unmarked call is behind a pause, a *release* goes back along the hold and resumes that (`agent/src/actors/release.rs`).
- **Quick landings.** The holds above a step stay up for its first 30 ms, so most landings need not wait for them (`agent/src/holds/reports.rs`). While a task is on its
  way to a stop, the warm node for steps forks a worker, which imports the task's modules (`agent/src/marking/preforks.rs`). Debug workers end with their session.
  A few short siblings take turns on one warm node, with their clocks stopped, in place of a worker each (`agent/src/marking/turns.rs`).
  For 4 ms after a debugging message, a busy node reads its network at once, and takes its core from its worker (`set_alert` in `ring/src/cores.rs`).
- **`follow` through a saved job.** The store keeps no arbiter, so arbiters go beside it, to the job's owner or its watchers. Every node hears of a job whose result is
  followed (`agent/src/steps/stored.rs`).
- **A job that is submitted again.** A call below a retry or a `submit` carries those attempts as its *origin*. For a stop in a job that a task submitted, the session
  puts a *guard* on every node, which holds back the job that a retry submits in its place (`agent/src/adoption/twin_jobs.rs`).
  A node that joins later gets the guards from whoever sends it a retry's work, and from the voters' leader ahead of a job that it takes over (`agent/src/adoption/newcomers.rs`).
- **Copies that had started.** The session names each stop below a retry in its `Config`, and shows it once the nodes have that (`session/src/engine/adoption/copies.rs`).
  They keep still whatever is like it until the session lets it go, and do the same for a guard (`agent/src/adoption/copies.rs`, `tracer/src/standstill.rs`).
- **Strays.** An owner can give up an attempt before its node has heard, as when it withdraws a backup or loses a channel. The task's marker names that *stray*, and the
  session has it dropped before it shows a stop there or below (`agent/src/adoption/strays.rs`, `session/src/engine/adoption/strays.rs`).
- **Paused memory** is never lent. Production that needs it goes elsewhere, and a stop past the node's budget is refused (`runtime/src/executor/paused_memory.rs`).
- **A session's end** is one fact: its own word, or the control group's (`agent/src/subscriptions/leases.rs`). Silence never ends a session's channels, so no message is lost and no marker
  removed. A node reports that silence in its heartbeats. The voters *expire* a session that no member lists as a guest. Otherwise they *release* that node, which resumes
  its pauses and keeps its markers.

The rest of the runtime:

- **Actors.** An actor is a task that does not return (`runtime/src/actors/lives.rs`). A method's call is a task that its caller owns, and sends in order to the actor's node (`runtime/src/actors/routes.rs`).
  The instance fetches it from a *mailbox* (`runtime/src/actors/mailboxes.rs`). The oldest node that may vote knows the names (`runtime/src/actors/names.rs`). It also owns the detached actors, whose *wills* the next two keep (`runtime/src/actors/wills.rs`), so that the next can take over (`runtime/src/actors/heirs.rs`).
  A `kill` is repeated until it is confirmed (`runtime/src/actors/kills.rs`). Each node counts its own GPUs and resources (`runtime/src/resources.rs`).
- **Fences.** A node with no lease starts a task only while its owner answers, and no saved job (`runtime/src/executor/fence.rs`). A marked one needs its session's word, which after 8 s needs that of
  the task's ancestors (`session/src/engine/steps/vouching.rs`).
- **Deadlines.** A `Run` carries the time that is left, and each owner fails its own tasks when that is up (`runtime/src/owner/deadlines.rs`). The agent gives back what pauses took
  (`agent/src/holds/deadlines.rs`). While a client's tasks are given up, its newest go first (`runtime/src/owner/rushes.rs`), and a node starts only the jobs that it can end in time (`runtime/src/executor/rushes.rs`).
- **Trails.** An attempt that ends before its descendants leaves a *trail*, by which a `cancel` or its client's shutdown finds them (`runtime/src/executor/trails.rs`, `runtime/src/executor/departures.rs`).
  If a lost node has broken the trail, or the task is late or has had another attempt, every node is told (`runtime/src/executor/strays.rs`). Either way only tasks whose *lineage* names it are ended (`protocol/src/task.rs`).
- **Survivors.** A saved job's top-level task runs on when its owner is evicted, and its executor offers it to the next owner (`runtime/src/executor/survivors.rs`, `runtime/src/saved/heirs.rs`).
- **Links.** Nodes open links to each other on demand, and take a *detour* through a third while one stalls (`net/src/mesh/mod.rs`). In a cluster of over 64 they also keep a
  *backbone* open, which reaches any node in two hops and carries what is too little to be worth a link (`net/src/backbone.rs`).
- **Shortcuts.** A session also links to up to 16 nodes that run its work, and a client to 64. These carry only data and its acknowledgements, and the gateway takes over from one that is slow or
  cannot be opened (`net/src/shortcuts.rs`).
- **Dedicated voters.** In a large cluster the voters come last as a task's node, a relay or a gateway (`control/src/roster.rs`).
- **Balance.** Work that queues while another member of its cell idles is bounced there, and a slow round trip counts as load (`runtime/src/cluster/balance.rs`). So do workers that are slow to answer (`node/src/pulse.rs`).
- **Long waits.** A node tells an owner of its tasks that have long waited (`runtime/src/cluster/waiting.rs`). The owner has them bounced to slots that come free in their cell
  (`runtime/src/cluster/moves.rs`). It also passes over a node with a *jam*, where long tasks keep every slot (`runtime/src/cluster/load.rs`).
- **Batching.** On a node that is busy with short tasks, tasks and results wait up to 1 ms, and new tasks go where a packet is waiting (`runtime/src/cluster/outbox.rs`).
- **Warm starts.** A worker that has called no task yet can *give way*: it is killed, and its tasks are queued again. It does so when a fork server is making its imports
  (`python/src/worker/imports.rs`), and when its code sets a variable that the preloaded libraries may have read (`python/src/worker/variables.rs`).
- **Warming.** A node can get a client's code, values and a process ahead of its tasks (`runtime/src/warming.rs`). Another node names the libraries, also ahead of a step (`agent/src/marking/libraries.rs`).
  Fork servers outlast the `exec` by which an evicted node joins again (`node/src/fork_servers/next_life.rs`).
- **Intake.** A node bounds its waiting tasks by starting fewer jobs (`runtime/src/executor/intake.rs`).
- **Many clients.** A light one returns to its last node, and waits for its own process in place of a fork (`runtime/src/workers/thrift.rs`).
- **Awaits.** While a task's event loop has no socket, it sleeps on the worker's ring and reads its own replies (`python/src/worker/awaits.rs`).
- **Brief parents.** A task that is known to block at once starts without a slot, which keeps the other tasks back to back in one process (`runtime/src/executor/slots.rs`).
- **Fewer wake-ups.** A busy node queues a new parent behind one that is ending
  (`note_ending` in `runtime/src/workers/turns.rs`). On one core, only the last worker to fall asleep calls the node (`ring/src/cores.rs`).
- **Versions.** A worker compares its packages with the client's (`python/src/worker/versions.rs`), and an owner tries the nodes that differ last (`runtime/src/owner/unfit.rs`).
- **Labels** are one of a call's rare options (`protocol/src/labels.rs`). The launching process adds the inherited ones (`python/src/labels.rs`), and each node searches its own records.
- **Traces.** Trace context is one of a call's options (`python/src/trace_context.rs`).
- **Another Python.** A fork server replaces itself with the client's `py_executable`, or else turns its tasks down (`python/src/worker/executable.rs`).
- **Stacks.** A node reads a worker's frames from its memory (`node/src/stacks/reader.rs`). Each thread that runs tasks has a *seat* in the shared memory, which names its attempt
  (`ring/src/seats.rs`). A worker that crashes writes its own stack there (`node/src/stacks/crash.rs`).
- **Surveys.** `top`, `stack`, `failures` and `cancel` put one question to every node. Each answers from its own counts and kept failures, and checks the asker's role against the user that
  every call carries (`runtime/src/survey/questions.rs`).
- **Times** that depend on each other are in `protocol/src/timing.rs`, which checks their relations at compile time.

## The Python package

| folder | job |
|---|---|
| `debug` | The public `Session`, with its stops and records. |
| `_modules` | Packs the state of a client's modules, and fills a worker's. |
| `_process` | The settings that travel. |
| `_files` | Keeps workers from destroying the client's files and tables. |
| `_pickles` | A script's functions and classes, and exceptions. |
| `_workers` | A worker's import hooks, output streams, threads, pools and check of versions. |
| `_debugged` | What a debugged process needs in Python: event loops, readings of the clock, subprocesses and printing. |
| `_saved` | What only the jobs of earlier releases need. Saved pickles name functions, so one that moves or goes leaves its old name here. |

## Release builds

A release build links the functions in `crates/python/layout.txt` together. `make layout` lists them anew; a stale list costs only speed.
It is also optimised by the counts in `.cargo/hopstep.profdata`, which `make train` takes. Those apply only to functions that are unchanged, and to none after a change of
the compiler, the processor's architecture, the version or the dependencies. So train last before a release: `make release-check` fails if the sources or the compiler have changed since. Setting `RUSTC_WRAPPER` turns this off.

## The simulation

Seeds from 1,000,000,000 are *storms*: deeper jobs, and up to eight faults, aimed at the tasks above a stop.
Seeds from 4,000,000,000 have three zones, and most of their faults kill, freeze or cut off a whole one.
Seeds from 5,000,000,000 are *timed*: they have no faults, and the generator works out how each narrow deadline and race must end.
Seeds from 10,000,000,000 are plain, storms and timed in turn, with tasks that meet or miss a `deadline=`.

The jobs are as untidy as real ones. Their calls hold closures, times, random numbers, and dicts and sets in any order. They launch in the order
of completion, wait on futures, `submit` with no key, and raise while their children run. An answer is right if all that it was computed from
could have come from one undisturbed run.

Actors have 1,000 seeds of their own, with crashes, lost channels, evictions and pauses (`sim/src/actors/mod.rs`). Their rules include one live instance, no lost kill or detached actor, and no unmarked call
that waits on a pause (`sim/src/actors/rules.rs`). They have no steps, and only clients call.
