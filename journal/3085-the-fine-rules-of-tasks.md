# The fine rules of tasks and actors

Subject: Scheduling, retries and cancelling

[Tasks](../docs/tasks.md) and [Actors](../docs/actors.md) say what most users need. These are the full rules as of 0.7.0, in the terse wording that the manual had [before it was halved](3089-halving-the-runtime-manual.md). Where the two differ, the manual is the later.

## Tasks

### Connecting

`init(address=None, node=None, num_cpus=None)` connects to the `cluster.json` at `address`, or else to the one
that `$HOPSTEP_CLUSTER` names. With neither, it starts an embedded cluster of `num_cpus` slots (one for each core by
default, and at most 1,024), which ends with the script. `node` is the node to connect through first; the client moves to another if
that one is lost. The first call that needs a cluster calls `init()` by itself.

- A second `init` raises unless `ignore_reinit_error=True`. Inside a task, `init` and `shutdown` do nothing.
- `address="auto"` insists on `$HOPSTEP_CLUSTER`, and `"local"` on an embedded cluster. `num_cpus` cannot go with another address, and has no effect on a cluster that only the variable names.
- `log_to_driver=False` drops what tasks print. [`priority`](#beside-other-clients), [`allow_versions`](../docs/tasks.md#versions-of-packages), [`runtime_env`](../docs/code.md#runtime_env), [`module_state`](../docs/code.md#module-state) and [`preload`](../docs/code.md#warm-starts) have their own sections.
- Ray's keywords for its own logger, dashboard and object store are accepted, and change nothing. One that asks for anything else that hopstep lacks raises `TypeError`.
- `shutdown()`, which also runs at exit, ends the client's unfinished work and its refs. Saved jobs run on. On an embedded cluster it
  waits until they have ended, unless Ctrl-C gives them up. `init` can follow it. If a client is killed, its tasks whose parents have returned run to their end, unless they need a ref that was returned to the client before it had a value, or have yet to read one of the client's refs inside their arguments.
- A client may be suspended or cut off for a minute, as by Ctrl-Z or a closed laptop. Its tasks run on, once, and it finds their results when it is back.
  After that the nodes give them up, and one with no retry left raises a `WorkerCrashedError` that names the client. They do so after 15 s
  if its connection was closed, as when it is killed, or if the node that it was connected to is lost meanwhile.
- A client that has reached no node for 60 s raises `ConnectionError` from new launches, and from every wait for something that it does not
  hold itself. It keeps its refs and goes on dialling. Once a node answers, its unfinished tasks go on, at the cost of at most one retry each.
  A `submit` that was under way may still be saved then. It raises after 2 s, with the reason, if three listed nodes or all of them refuse it, as another release does.
- A forked child starts with no connection, and cannot use its parent's refs.
- A call that connects by itself repeats the last `init`: in a forked child, at exit, and after the `shutdown` of a cluster that `address` named.
  If that gives an embedded cluster in a pool's process or at exit, `submit` raises, as nothing would wait for the job.

#### Versions of packages

Installed packages do not travel, so install the same versions on the nodes as in the client. hopstep compares each package that your code names in an `import`.

A task that imports such a package, or is given one of its objects, runs on a node that has the client's major and minor version. If no node has, or the task is pinned
to one that has not, `get` raises `VersionMismatchError` with both versions. If the node lacks the package, that is a `ModuleNotFoundError` too. An import in the task's own function counts even if its branch is not taken. A package that only the client uses fails no task.
Where only the patch version differs, the task runs, and the client says so once on standard error.
What such a package always requires, at any depth, must have the client's major and minor version too.

To accept a difference, call `init(allow_versions=["pandas"])`, with the names that you install or import. `"*"` accepts all of them.

- A task that first imports the package in a helper function, or that finds it missing after a branch, has begun by then. It starts again on the next node, which uses up no retry. With `max_retries=0` it fails instead.
- A saved job that has changed owner, as in an upgrade, waits with no limit for a node on which it can start. If a helper or a child ends it with `VersionMismatchError`, it starts again once another node has joined. `hopstep failures` says what it lacks, and `cancel` ends it.
- A node with another minor version of Python is passed over in the same way. If none fits, the error is a `RuntimeError`.
- A module that the node has under another package's name is compared with that. One with no metadata must have the client's text in its first file. Jobs that 0.5.0 or earlier saved have no versions, and run on any node.

### Calls

| call | what it does |
|---|---|
| `f.remote(*args, **kwargs)` | Launches a task and returns its ref, from a client or a task, on any thread. It blocks [under overload](../docs/tasks.md#limits). |
| `f.options(**options)` | The same function with other options. |
| `get(refs, timeout=None)` | The value of a ref, or of each in a list. It raises the first error in list order. |
| `wait(refs, num_returns=1, timeout=None)` | `(ready, rest)`, both in the order given. `ready` has at most `num_returns` refs. |
| `await ref`, `ref.future()` | `get` for asyncio and for `concurrent.futures`. Done-callbacks run in order on one thread, and may wait for other futures. A client's exit waits up to 6 s for those of finished refs, and a worker's up to 3 s. Each says if it cuts one off. Those of unfinished refs may be cut off in silence. |
| `put(value)` | A ref to a value. |
| `cancel(ref, *, recursive=True, force=False)` | Ends a task, and all that any of its attempts launched if `recursive`, except for jobs that they submitted. `force` skips its `finally` blocks. A finished task keeps its result. |
| `job(id).cancel()` | [Ends a whole job](../docs/operating.md#cancelling-a-job), saved or not. |
| `current()` | In a task: `.task_id`, `.job_id`, `.node` and `.attempt` (from 1). Ray's `get_runtime_context()` has `get_task_id()`, `get_job_id()` and `get_node_id()`. |
| `nodes()`, `cluster_resources()` | The names of the live nodes, and `{"CPU": slots, "memory": bytes}` with their [resources](../docs/actors.md#resources). |
| `submit(f, *args, key=None, **kwargs)`, `job(id)` | [Saved jobs](../docs/tasks.md#saved-jobs). |

A `wait` on more than 64 refs prefers those that an earlier `wait` found ready, so taking them one at a time is cheap.
`timeout=0` never blocks. Ctrl-C interrupts a client's wait, and leaves the ref usable. A job is one top-level
call with all that it launches.

### Options

| option | default | meaning |
|---|---|---|
| `max_retries` | 3 | Further attempts after a lost worker, a lost machine or a timeout. `-1` has no limit. A retry keeps its task id. |
| `retry_exceptions` | `False` | `True`, or a list of types: those exceptions are retried too. |
| `timeout` | none | Seconds from the start of an attempt. Time in a queue does not count. Loading its code, or any import, may take 5 minutes longer than this, and the rest of its arguments 15 s longer. Nor does the time count that it [waits for a descendant's start-up](../docs/tasks.md#timeouts-and-start-ups). |
| `record` | as its parent, or `init` | Whether the task and all that it launches are [recorded](../docs/records.md). |
| `deadline` | none | Seconds from the launch, queues and retries included, for the task and all that it launches, except for jobs that it submits. See [Deadlines and overload](../docs/tasks.md#deadlines-and-overload). |
| `num_returns` | 1 | `.remote()` returns this many refs, or `None` for 0. The function returns or yields that many values. |
| `num_cpus` | 1 | The slots that the task takes on one node. It may be a fraction, or 0. |
| `num_gpus`, `resources` | none | The [GPUs and custom resources](../docs/actors.md#resources) that it holds. |
| `memory` | 0 | Bytes to [reserve](../docs/tasks.md#memory) on the node. |
| `max_calls` | no limit | A process ends after this many calls of the function. |
| `runtime_env` | none | `{"env_vars": {...}}` sets variables for the task and all that it launches. |
| `shares_process` | `False` | Other tasks may [run in its process](../docs/tasks.md#sharing-a-process) while it waits. |
| `node` | none | Runs there while that node lives, and elsewhere once it is lost. With no majority of the voters, a node that is silent for 15 s counts as lost, except in a saved job or to a node that cannot reach the job's client. A name that no node has had, or that the cluster had [forgotten](../docs/cluster.md#status) before the launcher joined, gives `RefusedError`. |
| `scheduling_strategy` | `"DEFAULT"` | `"SPREAD"` spreads tasks over nodes even when the nearest has room. A node that is busy with short tasks sends them in batches, and keeps up to 46%, first those whose ref arguments it has. |
| `labels` | its launcher's | [Text by which to find it](../docs/tasks.md#labels), such as `{"order": "O-17"}`. |
| `name` | the function's | Heads the traceback of its exception. |

A bad option, or arguments that do not fit the function's signature, raise at the call. An attempt can run more
than once, so a task's effects on the outside should be safe to repeat.

### Labels

They go with the call, its retries, and all that it launches or submits. A child's own go on top of those that it inherits. `.options(labels=...)` replaces the decorator's.

- Keys and values are strings, and a key is not empty. A call has at most 8 labels, and 1 KiB of UTF-8 in all, with the inherited ones. More raises `ValueError`, at `.options()` or at the launch.
- A method's call has its caller's labels and its own. An actor's own labels cover its constructor, and the threads that it starts.
- A saved job stores them. They are no part of its key, so a second `submit` keeps the first one's. Nor do they decide [an adoption](../docs/debugging.md), and the adopted task keeps its own.
- **Whoever sees a job in a listing sees its labels,** and every user sees the jobs that are running. Put no secret in one.

### Deadlines and overload

With no deadline, nothing is dropped: work that the cluster cannot keep up with queues, and all of it gets later.

When the deadline passes, the task's refs get `DeadlineExceededError`, and so do those of every unfinished task below it. A child's own `deadline` can only be earlier.

- **What has not started never does.** That includes a task whose code or arguments are still being loaded. What is running is not interrupted. Its result is discarded, it gets no retry,
  and what it launches fails at once. `timeout` or `cancel` still ends it, and `cancel` ends those below it too.
- **A process in which a wait has raised for the deadline takes no further task,** as the exception may have left something half done.
- **A returned ref** gets its error a second or two late if the node that made it is silent. One that is being debugged waits for that node, or for its eviction, and so does a client that reaches no node at all.
- **Jobs that have begun finish first,** as a node starts deeper tasks before others.
- **In a rush, the newest go first.** Once one of a client's tasks has missed its deadline, its next tasks with deadlines start newest first, so those that start have time to finish.
  A busy node then has only as many of them under way as it has lately ended in a third of their deadline. They take turns with the client's other tasks. The newest also go first for a function whose calls the client keeps cancelling while it launches more.
  The usual order returns when nothing has been missed or cancelled for as long as the last such task had waited, and a second more.
- **A pause stops a deadline,** as it does [a timeout](../docs/debugging.md). Machines' clocks need not agree, as each counts the time that was left when the task came to it, and is told if a task above it goes late sooner.
- **A saved job's** deadline counts from when `submit` has its arguments and reaches a node, and the error is saved as its result. It goes on
  [under another owner](../docs/saved-jobs.md#guarantees), but for any time in which the voters had no leader, and up to a second before. It begins again there for a job that has been debugged, or that 0.6.0 or earlier saved. A job that a task submits does not get that task's deadline.

[`hopstep bench --rush`](../docs/benchmarks.md) measures this.

### Timeouts and start-ups

A task *starts up* while its process is forked, and while that imports its code. The time that a task waits for a descendant's start-up does not count against its `timeout`, up to 5 minutes in all.
So a parent with `timeout=2` succeeds on a cold cluster, though its child's import takes 3 s.

- A task waits while it is blocked in `get` or `wait`, or has an unfinished future. Work and polls count as usual, and so does a start-up of under 25 ms.
- An import inside a function is that task's own work. A saved job or an actor is not its caller's descendant.
- `deadline` and `get(timeout=)` count start-ups.
- When a task times out, a child that is still loading is left to finish that, and is not called. Its process then serves the retry.

### Refs and values

A ref that is a top-level argument arrives as its value, and the task starts only once that exists. A ref inside a
container arrives as a ref. Tasks may return refs, and functions may capture them. A ref that reaches the client or
a saved job's result outlives the node that made it. Until then it goes with its maker's node, and the work that holds it is retried. A value is freed when its last ref goes.
**In a plain job, a child that is unfinished when its parent ends without returning its ref is lost with the parent's machine,** and is not retried. So it is with the owner of a ref inside its arguments.
The client's stderr and `hopstep failures` then name it, unless the machine of the task above its parent is lost too. Wait for such a child, return its ref, or `submit` the job: [a saved job waits for it](../docs/tasks.md#saved-jobs).

A module may keep a ref from one task to the next, but **a process carries only values**. It takes no task until each ref that has outlived a task, and each ref inside that, has its value on the node.
If one fails, the process ends. So no task finds another's cancel, deadline or error in a kept ref.

- Tasks that come meanwhile run in other processes, whose modules launch their own. At most 32 of a client's processes on a node wait like that, and further ones end.
- A kept `ref.future()` counts as its ref, and a kept handle as its constructor's arguments until that returns.
- The client's own refs and saved jobs may be kept at any time, and an actor keeps what it likes between its calls. To give several jobs one unfinished ref, make it in the client or in an actor.
- With `shares_process`, a task can take an unfinished ref while the one that made it still waits. It runs again, at no cost to its retries, if a cancel, a deadline or a loss ends that ref, or if it passes the ref on and ends first.
- If a task returns a kept ref, its value travels with the result each time, so pass a large one down as an argument instead.

A ref that is returned while its task runs passes to the caller, and nothing reads its value until that has reached the last
caller that it was returned to. So each link of a returned chain such as `g.remote(f.remote())` costs a round trip to that caller, as if the
caller had launched it. If the client is far away, `get` the chain's end in the task that built it.

The task of a returned ref runs again if its value, still unread, is lost with a machine on the way, or cannot be delivered for a minute.
A majority of the voters must first evict such a machine, and until then a `get` waits. Its `max_retries` and `attempt` count across all of them, so a retry waits until the caller's machine has heard of it.

Values travel as pickles, by cloudpickle's rules. A class that the script itself defines travels with each value
that holds an instance of it, which is slow: define the classes of frequent values in a module. Only hopstep can
pickle a ref: `pickle.dumps(ref)` raises, as nothing would keep that copy's value alive.

#### Large values

Pass a large value as a ref, from `put` or from a task. From 256 KiB, a node then holds it once, keeps it while the ref lives and there is room, and passes it on to other nodes.

| value | what each task that reads it pays |
|---|---|
| numpy arrays, pandas frames, Arrow tables | Nothing but the pages that it touches. They stay writable, and no other task sees a write. Columns of Python objects count as plain objects. |
| A string, bytes, or a tuple of such things and numbers | Nothing, from the third read in a process. |
| A dict or list of those | A shallow copy, from the third read in a process. |
| Anything else | Unpickling it. |

A node receives a value once, and keeps it while it is in use, unless memory is short. Once two nodes have fetched a value of 1 MiB or more, calls that carry it send it ahead to the rest of their [cell](../docs/tasks.md#where-tasks-run). While it arrives, a node starts few of the client's new jobs, and tasks go to the nodes that have it.

Past half of its [memory](../docs/tasks.md#memory), a node keeps values in its data folder. Past 1 GiB, a client keeps them in its temporary folder. Both leave 4 GiB of the disk free, or a quarter of a small one.
That goes for values from 512 bytes. Each large one takes a descriptor on a node. Past half of those, or 32,768, values stay in the process's own memory, and each reader gets a copy.
A value of gigabytes goes best by `put` or as an argument: as a result, it holds up other messages between the two machines while it travels.

### Errors

`get` raises a task's exception as its own type, which is then a `TaskError` too. Its text ends with the remote
traceback, through every task that passed it on, and `.cause` is the original. An attribute that cannot be pickled
becomes its `repr`. Notes and up to eight `__cause__`s travel too. A class that can have no subclass arrives as itself alone, with the traceback as a note. If the reader lacks the class, it gets the nearest built-in one. `SystemExit`,
`KeyboardInterrupt`, `GeneratorExit`, `StopIteration`, `StopAsyncIteration` and `asyncio.CancelledError` arrive as a plain
`TaskError`, so that they do not end the reader or its loop.

An error that nobody reads is printed on the client's stderr, once its last ref has gone or as the client shuts down. `wait` is
not a read. Nodes also [keep recent failures](../docs/operating.md#failures).

| in `hopstep.exceptions` | when |
|---|---|
| `TaskError` (`RayTaskError`) | The task raised, or a task whose result it takes as an argument did. |
| `GetTimeoutError` | The timeout of `get` or `job.result` ran out. The task runs on. |
| `TaskTimeoutError` | The last attempt ran out of time. |
| `DeadlineExceededError` | The [deadline](../docs/tasks.md#deadlines-and-overload) of the task, or of one above it, has passed. |
| `TaskCancelledError` | The task was cancelled. |
| `WorkerCrashedError` | The last attempt's worker or machine was lost. |
| `OutOfMemoryError` | The last attempt's node ran short of [memory](../docs/tasks.md#memory), or had no room for a value that it read. Or its caller's node had none for its result. |
| `ObjectLostError` (`OwnerDiedError`) | The saved job has expired or was never submitted, or the ref's owner is gone. |
| `StateError` | The task cannot have some [state of its client's](../docs/code.md#module-state), or would destroy it. |
| `VersionMismatchError` | No node has the client's [version of a package](../docs/tasks.md#versions-of-packages) that the task imports. |
| `RefusedError` (`TaskUnschedulableError`) | No node can run the task, the work is past a limit, the store of saved jobs is full, or the cluster [was rolled back or replaced](../docs/recovery.md#a-cluster-that-is-refused). |

All derive from `HopstepError` (`RayError`). The text of a timeout, a crash or an end for memory ends with the task's [stack](../docs/operating.md#stacks), if that could be read. A cluster that cannot be reached gives `ConnectionError`. An option or a value that is past its limit gives `ValueError`,
as does `result()` of a job that `submit` did not make.

### Inside a task

A task has a process to itself until it ends, and runs on its main thread. So the random seed, the working folder, the
environment, signal handlers and module globals are still its own after a wait. The process then runs other tasks of the same
client, which find what it left, as later calls in one script would. No other client's tasks ever run there.

- **Waiting** on a ref, for room to launch, or for over 100 ms in `submit`, frees the task's slot. So does holding an unfinished `ref.future()`. An import frees it for other clients only, and a sleep does not. A task takes its slot back at once,
  and one that is known to wait within 2 ms starts without one, so a node can briefly run more tasks than it has slots.
- **Context variables** start as the task's imports left them, and what the task sets ends with it.
- **Threads that a task starts** with `threading.Thread`, and jobs that it gives a `ThreadPoolExecutor`, belong to it
  until it ends. They can launch, wait and call `current()`. If one is still running your code when the task ends, the process
  takes no other task, and ends as a script would. Threads that a library or an import starts do not count.
- **Cancellation and timeouts** raise `KeyboardInterrupt` in the task, which wakes sleeps, locks and awaits. Its `finally`
  blocks have 5 s. Its process then ends, whatever the task does.
- **A process ends** after 60 to 90 s unused, with its client or node, or sooner if memory is short. It first joins its threads, runs `atexit`
  handlers and `__del__` methods, and closes its files, for up to a minute (if its node is stopping, 5 s for its threads and 5 s for the rest). Every subprocess that its tasks started ends with it.
- **Signals.** The process leads a group of its own, so a shell's `kill 0` ends that task and no other, as it would end a script.
- **Printing** to `sys.stdout` and `sys.stderr` reaches the client's, a line at a time and before the task's result.
  Results pass a stream that has taken nothing for 10 s, or for 1 s while some wait has a timeout.
  What is written straight to file descriptors 1 and 2, as by a subprocess, goes to the node's log, or on an embedded cluster to the script's standard error.
- **`async def` tasks** of one process run on one event loop, unless they have `shares_process`. What a task leaves running there is cancelled.
- **Numerical libraries** get `num_cpus` threads, and at least one: `OMP_NUM_THREADS` and its like are set for OpenBLAS, MKL,
  numexpr, Arrow, polars and Rayon, unless the node's environment or `env_vars` sets them.
- **Cores.** A node with one slot and a stream of short tasks keeps to one core, and runs them under `SCHED_BATCH`. The tasks themselves may use every core. The node's own thread leaves that policy for 4 ms after each debugging message, so that a step does not wait behind them. A node of over 16 slots uses that policy too, while its tasks come too fast for one thread.
- `breakpoint()` and `pdb.set_trace()` do nothing unless the task is [being debugged](../docs/debugging.md).

#### Sharing a process

With `shares_process=True`, a waiting task keeps only a thread, and other such tasks of its client run in its process meanwhile.
Use it for very deep recursion or thousands of waiting tasks, in functions that change no process-wide state.

- Such a task is not on the main thread. It starts with the context variables that imports and its launch have set.
- An interrupt reaches it only between two lines of Python, so it wakes no sleep.
- If a neighbour crashes the process, the task runs again, at no cost to its retries, and in a process of its own, or on a [crowded](../docs/tasks.md#memory) node with other such tasks. A task with no retries would fail, so it shares only
  on a [crowded](../docs/tasks.md#memory) node where its own job's waiting tasks have an eighth of the processes, and at least 16.
- A lock that is held across a `get` can keep the child from starting for a second.
- A busy shared process keeps to one core. Threads and processes that Python starts get every core, but native code may see one.

### Where tasks run

All of a client's tasks keep to its *cell*: eight nodes from every zone, or up to four times those that its work fills. `SPREAD` spreads within that. So its processes and large values stay on few machines.
The next client of the same user and script name gets the same nodes, and as many as its steady load needed. Saved jobs follow their submitter's cell, and a client that only submits is known by its user alone.

- A cell grows within about a second of being full, and shrinks over minutes. So one launcher can fill an idle cluster in a few seconds, with tasks of about 4 ms or more. A shorter burst has only the nodes that the cell has.
- A node fetches the code and shared values, and starts processes, before it joins a cell.
- Lost nodes are replaced a few at a time and only by freer ones, unless the cell cannot keep up.
- Actors, and tasks with `node=` or `resources`, go to any node. A task of several slots or with `memory` leaves the cell if no member has room, and so does a debugged fan-out that is wider than the cell.

A task may move until it starts, which costs no retry.

- A task that has waited a quarter of a second for slots or for `memory` moves to a node that has them.
- Where long or hung tasks keep all of a node's slots, their client's other tasks leave for nodes whose slots turn eight times as fast, even busy ones.
- A [slow node](../docs/operating.md#slow-nodes) gets little work.

A task with `node=`, a marked one, and one that another node has declined stay where they were sent.

A node that cannot start a task, for want of memory, disk or a worker, leaves it to another, at no cost to its retries. A retry after a crash or a timeout prefers another node.
A retry, or a task with no retries, starts only after one more round trip to its caller. So it goes elsewhere at no cost if it was sent to a machine that was already dead.
A task also makes that trip if its node has been idle or stalled for longer than its deadline has left.

A task that fits no live node waits for up to five minutes for one that is draining or was lately lost, and then fails. A draining node still runs it if its own work may be waiting for it.
A saved job's task waits with no limit if a lost or stopped node had the slots, the memory and the resources. It also waits for a node that has been drained or made smaller since the job was submitted.

#### Backup attempts

When a task's machine has been silent for 0.4 to 1 s, a second attempt starts elsewhere, and both may run at once. The ref
gets one value, and the other attempt is ended. A backup uses up a retry only if the machine is lost. A task gets none if it has no
retries left, names a `node`, takes over one slot, or is being debugged or above a task that is. One that has run for over 5 s may get none.

#### Beside other clients

A node's slots are shared evenly between users, and a user's between its clients. A client that has lately had well under its
share, or whose tasks average under 25 ms, starts a task even when every slot is taken, and the kernel shares the core. So a batch delays
other clients by a few milliseconds, and a node can run up to twice as many tasks as it has slots, plus two.

With `init(priority="low")`, a client's tasks and saved jobs start only in slots that nobody else wants, hold no slot against
other clients, and run at the lowest CPU priority.

#### Memory

A node may use what its machine or its cgroup has free, or `--memory`. That covers its tasks with their subprocesses and shared pages, its own heap, and its values. Values and the arguments of waiting saved jobs
get at most half, and the rest of those go to disk. A ref to a tiny value takes about 100 bytes there, once the node holds many.

Idle processes end early while the processes use over two thirds of what is left for them. As the memory fills further, or
with 512 tasks waiting, a function that waits starts only once for each depth of a job, and new jobs queue. A task that another job's
live task waits on always starts. A job that alone has no room for its waiting tasks gets a `RefusedError`.

On a node with over 16 clients for each slot, a light client's few tasks take turns in the processes that it has. One waits at most 0.1 s behind another, and 0.5 s before it moves to an idle node.

A busy node also keeps to about four young jobs for each slot, of those that wait for children, and queues the rest.
With twelve tasks waiting for each slot, a full node starts one job a second for each slot, and a node that is receiving a client's large value starts none of its jobs for up to a minute.
This never holds back a child, a job that a task awaits, or a client that has few of those tasks. Paused tasks do not count.

When under a quarter is left, and under 2 GiB, the node moves what it holds to disk: values that no task has mapped, queued arguments, code and the inputs of failures. Reservations count as used for this.
If the disk is nearly full, it drops unused copies and the inputs of failures before it ends a task.

When nothing is left, processes that have waited a second for leftover threads are killed. Exit handlers get their minute, even past `--memory`, and meanwhile their client may start no task there.
Then the running task that is furthest over its share ends, and is retried like a crash. Its share is its `memory`, or else its part of the slots.
A task that is within its `memory` goes last, and only if the workers alone are over `--memory` or the machine is full. Paused tasks and their callers are never ended.

`memory` also reserves that much until the task ends. Users take turns to get reservations, and so do each user's clients. Later tasks pass the one whose turn it is only with memory that it will not need.
If a job is stalled because parents that wait for their children, or poll them, have reserved it all, the node starts one more of its tasks within two seconds, and so on.
That takes a minute if the memory is another job's, no ancestor of the task has a reservation, and no other task waits for it or for them.
So a waiting task's reservation can be used twice, and if both tasks then fill theirs, one is ended.

### Saved jobs

`submit` returns once the job, its code and its arguments are on the disks of a majority of the control group. The
job then runs to a result whatever happens to its client, and its user can read that from any client, through any node, for
[the retention time](../docs/saved-jobs.md#guarantees). The same user's same `key` gives the same job, whatever the other arguments are. With no
key, each call is a new job.

`hopstep.job(key="order-17")` gives the job that your key names, or raises `ObjectLostError`. A job that has failed keeps its key, until it is [retried](../docs/operating.md#failed-saved-jobs) or expires.
`submit(..., key=..., if_failed="retry")` retries it with the call that you pass, and returns the new job. It never does that for a cancelled job.

**A saved job ends when its tasks have.** A task of it that returns first waits for its unfinished children, but for those that its result leads to, which pass to its caller. So a child that nobody reads is still retried.
`hopstep jobs` and `tasks` show such a task as `joining`. It frees its slot, its GPUs, its resources and its `memory`, and keeps its process. If its machine is lost meanwhile, it runs again.

- The wait counts against no `timeout` or `deadline` of the task or its ancestors. The children keep their own, and a `get(timeout=)` counts as usual. A child's error is not the job's.
- It leaves out calls of actors, submitted jobs, and children that were cancelled, were late already or have missed a `deadline` of their own. So `cancel` the loser of a race, and `submit` a child that never ends.
- A task that raises does not wait. Unless it is retried, those children pass to its caller, which waits for them if it returns. A job that fails waits for none.
- The tasks of a job that 0.6.0 or earlier saved do not wait.

If the task of a top-level ref argument has failed other than by its own exception, as by a crash, a timeout, a cancel or a deadline, `submit` raises that error. So it does if the task passed on such an error of another, or raised its own while handling one, except `from None`.
It saves nothing, so the key stays free. If the key has a job already, `submit` returns that.
A task that is past its deadline gets `DeadlineExceededError` from `submit` if any ref in the arguments has failed.
A `submit` that still waits for its arguments saves nothing once its task or an ancestor has been cancelled, or the task has timed out or crashed.

### Limits

| what | limit |
|---|---|
| A pickled value, one call's arguments, or one task's results together | 8 GiB |
| A pickled function or exception | 256 MiB |
| All the values of one task's arguments, or of one `get` in a task | 9 GiB |
| A saved job's code and values, or the values of its result | 896 MiB |
| Tasks that launch tasks | 10,000 deep. Over 4,096 that wait on one node need `shares_process` |
| A value's nesting | As deep as `pickle` goes. Cycles are fine |
| `num_returns`; `num_cpus`; `name` and `node` | 10,000; 4,096; 1 KiB |
| A timeout | Not negative or NaN, and the option not 0. From 100 years up, `inf` too, it never ends |
| A client's unfinished tasks, and their arguments | 200,000, and 512 MiB. Then `.remote()` blocks. Closures and earlier module states that only those tasks keep count as arguments |
| Those launched by all the tasks on one node | The same. Then a task that has 1,024 unfinished children, or 16 MiB of their arguments and closures, blocks within as many launches again, and frees its slot. Other tasks launch on |
| Waiting tasks on one node | 512, or 4,096 with `shares_process`. Then [new jobs queue](../docs/tasks.md#memory) |
| Waiting tasks of one job on one node | 4,096, or what memory holds. No limit with `shares_process` |
| Tasks that wait on a [paused](../docs/debugging.md) one | As many again for the two limits on launches, and 4,096 more waiting tasks |
| Printing that waits for a slow reader | 64 MiB at each hop. Then text is dropped, and a line on stderr says so |
| A remote traceback's text | 1 MiB, and 32 KiB once another task has passed it on. The middle is cut |
| Reports of unread errors | 10 in 10 s from the client, and from each node. A last one says that there are more |

## Actors

Tasks and other actors can take an actor's *handle*, keep it and return it. The actor ends when its last handle has gone and its calls are done.
It also ends with the client or the actor that made it, as in Ray. One that a task made outlives that task, unless the task loses its process by a crash, a timeout or a forced cancel. Otherwise it ends with the task's node.
That client or node is the actor's *owner*. Until the constructor has returned, or if that client has changed its gateway, a handle also depends on the nodes that passed it on. That of a named or detached actor does not.

Each caller's calls start in the order in which it made them. A call that waits for a ref argument holds back that caller's later ones.
Calls go straight to the actor's node. Beyond those that the actor can run at once, that takes up to 1,024 calls or 64 MiB from each client or node, and the rest wait with their callers.
Only the user who made an actor can call it.

### An actor's options

Give these to `@remote(...)` or to `.options(...)`. `labels`, `node`, `memory`, `runtime_env` and `scheduling_strategy` work [as for tasks](../docs/tasks.md).

| option | default | meaning |
|---|---|---|
| `max_restarts` | 0 | How often the constructor runs again after its process or machine is lost. -1 is no limit |
| `max_task_retries` | 0 | How often a call that may have run is sent again. -1 is no limit |
| `max_concurrency` | 1 | How many calls run at once, on threads. A class with an `async def` method runs all its calls on one event loop, 1,000 at once by default. Its constructor may be `async def` too |
| `name`, `namespace` | | For `get_actor(name, namespace)`. A name that is taken raises `ValueError`, unless `get_if_exists=True` |
| `lifetime` | | `"detached"` outlives its handles and whoever made it. The oldest node that [may vote](../docs/cluster.md#spot-machines) owns it, and the next two keep what a restart needs, so it survives the loss of any two machines. It does not survive a stop of the whole cluster |
| `num_cpus` | 0 | A node's actors together get at most its number of slots. They take no slot from tasks |
| `num_gpus`, `resources` | | [Held](../docs/actors.md#resources) for the actor's life |

A name belongs to a user and a namespace. `init(namespace=...)` sets the default, and a client that names none has one of its own.
After the loss of the oldest node, or of a named actor's owner, a name that is not known takes up to 2 s to answer. That time stands still while the voters have no majority, and no new name is given out then. A client that has been out of reach for so long that its actors have ended can lose their names to new ones, and they are then not restarted.

### Ends and errors

| call | effect |
|---|---|
| `kill(handle)` | Ends the process, and returns once no fault can undo that. It waits while the owner is out of reach. With `no_restart=False` it counts as one crash |
| `hopstep.actor.exit_actor()` | Ends the calling actor, with no restart |
| `cancel(ref)` | The ref raises `TaskCancelledError`. An `async def` method gets `CancelledError`. Any other call may still run. `force=True` raises `ValueError` |

A method's exception is raised by `get`, and the actor goes on. Two other errors are both a `RayActorError`:

- `ActorDiedError`: the actor has ended for good. The message says why, with the constructor's traceback if that raised.
- `ActorUnavailableError`: the actor or the link to it was lost during the call, which may have run. That covers every call that its process had fetched, up to 128 at a time. Later calls wait for a restart.

A call runs at most once unless it has retries. A restart waits until the old process is killed or its node is evicted. An actor that has restarts left
answers only while its node has a lease from the voters, so two instances never both answer. After 15 s with no lease, its calls raise `ActorUnavailableError`.

The tasks that an actor has launched end with it, except those whose refs its methods have returned. Such a ref outlives the actor's node too.
If the actor gives one unfinished ref to several callers, that holds for the first and for clients. Another task is retried if the node is lost, and another actor gets it from the first caller's node, or `ObjectLostError` if that caller is a client or has dropped it.

A task that is retried, or has a backup attempt, makes its calls again. Give it `max_retries=0` if they must not repeat. Its cancel and its deadline do not reach them.

A drain restarts such an actor elsewhere, which uses one restart and loses its state. It first lets the running calls end, and keeps later ones back for 5 s in every 20 until they have.
It waits for any other actor, and for those that the node owns, unless they are detached.

A saved job cannot take a handle as an argument, and one in its result does not keep the actor alive. Use a name.

### Listing actors

`hopstep actors [--json]` lists your live actors, or everybody's for the oncall role.

| in JSON | meaning |
|---|---|
| `actor_id`, `name`, `namespace`, `class`, `user`, `detached` | Which actor it is. `hopstep logs` and `hopstep stack` take the id |
| `node`, `pid` | Where it runs, or `null` |
| `state` | `waiting` for a node, a process or its resources; `starting` or `restarting`, in its constructor; or `alive` |
| `restarts`, `max_restarts` | How many it has had, and may have |
| `calls` | Those on its node that have no answer yet |
| `resources` | What it holds, or waits for |

The command asks only the nodes, so it lacks an actor that a client has yet to send to one.
In `hopstep jobs` an actor is `idle` while it has no call, `running` in one, and `blocked` only while it waits for a ref.

### Actors and the debugger

An actor that debugged work has made is *private* to that session, so `hopstep debug program.py` stops in the program's own actors.
Each call of a private actor is a task to the debugger. Breakpoints, `into`, `follow`, `pause` and stops on exceptions work in its method and in the tasks that it launches, and its backtrace shows its caller.
`into` also enters a constructor. During a pause, the timeouts on all of the actor's calls stand still.

Any other actor is *shared*, and never stops, as other callers would queue behind the pause. A detached actor is always shared.
A private one becomes shared for good at the first call that is not its session's. In Python, that includes your own calls outside `marking()`.

| what happens | what the session sees |
|---|---|
| Another's call comes to a paused actor | The actor runs on, with a `shared_actor` event |
| An actor with unmarked calls waits for a paused task, in a method or to be made | That task runs on, with the same event |
| `into` on a line that only calls a shared actor | `SharedActor`, an `AmbiguousTarget` with no candidates. The call runs, the caller is paused after the line, and `snapshots()` gains the call's arguments |
| `follow` or `pause` comes to a shared actor, or to a task that it launched | `SharedActor`. A method that takes the followed result as an argument leaves a snapshot |
| A catch matches a shared actor's method or task | A snapshot, if it has `pause=False`. Any other catch passes it over. Of an async actor's overlapping calls, only the newest is watched for a line or a return |

A private actor differs from a task in these ways:

- It ends at `kill` or with its owner, even while paused. `cancel` does not wait for a resume either.
- A call is never adopted. A retried caller makes it again, and that call queues behind the paused one.
- A pause can change the order of different callers' calls. Calls are not recorded, so `back` cannot open one.
- The debugger does not see that one call waits for a later one. So a method's own timeout can run out while the task that would make that call is paused, and a lock that a paused task holds stays held.
  A private `Queue` is the exception: its timeouts stand still while any task that has it is paused, or waits for one that is.

In a method, `current()` gives the call's ids, and as `attempt` the number of the instance. `hopstep logs` takes the id of a call or of an actor.
In `hopstep top` and `hopstep failures`, a method is listed as `Class.method`. An actor's failures cannot be replayed.

### Resources

Nodes declare what they have. `hopstep up` takes the same options for each node that it starts, and `init(num_gpus=, resources=)` for an embedded cluster.

A task or actor with `num_gpus=1` or `resources={"licence": 1}` starts only on a node where that much is free, and keeps it until it ends, through waits and pauses too.
While a paused task holds a resource, the timeouts on the tasks that wait for it on that node stand still.
If no node has so much, a task raises `RefusedError` after 2 s, and an actor dies. A saved job [waits](../docs/tasks.md#where-tasks-run) for a node that has had it. A large demand can wait behind a stream of smaller ones.

GPUs are only counted. `num_gpus` is a whole number, or a fraction of one device. The worker's `CUDA_VISIBLE_DEVICES` names its devices, and `get_gpu_ids()` lists them.
A node that has that variable itself gives out the devices that it names, and does not start if `--gpus` is more.
Such a task gets a new process, unless `max_calls=0`.

`cluster_resources()` gives the totals, and `available_resources()` what is free. Both include `memory`, the bytes that `memory=` can reserve.
`get_runtime_context().get_assigned_resources()` gives what the calling task or actor has asked for.
