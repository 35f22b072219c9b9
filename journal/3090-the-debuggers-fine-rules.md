# The debugger's fine rules

Subject: The marker, steps and `follow`

**Problem.** [The manual's page on debugging](../docs/debugging.md) had 8,700 words, and most were rules for rare cases. A model-made trial found that many of its sentences made sense only to a reader who knew the design.

**Decision.** The page keeps the calls, options, errors, limits and the main rules. The full rules of 0.7.0 are below, in their old words, as many are told nowhere else.
The old page also said that a catch misses a `functools.partial`, which `test_a_catch_takes_a_partial_of_its_function` shows to be untrue. Here a *copy* can also mean a fork of a worker, or a second run of a paused task.

## Sessions

`Session(address=None, node=None)` uses this process's cluster, or the `cluster.json` at `address`. Any thread may
use a session. `marking()` covers the thread or asyncio task that enters it, and no process that is forked there. If the process has named
no cluster, its tasks now go to the session's. If it is on another, `marking()` raises.

## Finding a task

`stop_on_raise` stops after `finally` blocks have run, and the caller still gets the error. An error that has had no stop, from an unmarked task or a result that cannot be pickled, stops in the first marked task that it ends.
`attach` returns once the job's running tasks have the breakpoints. `point.info()` gives the hit count, and the real line once a task has loaded it.

Breakpoints stop every thread of a task's process, such as a pool's or a native library's, until the task returns. A thread that is paused then runs on, with `breakpoints_dropped`. With `shares_process=True` they stop only the threads
that work for the task, and `breakpoints_dropped` says when another has passed one, unless the process also runs production. They do not stop subprocesses. The first fork or `multiprocessing` process after a new breakpoint gives that event too.

The debugger works on Python 3.11 to 3.15. On a later one tasks still run, but no session opens, and a node that has one runs marked work undebugged, with `breakpoints_dropped`.

An edit returns once every node that runs the session's work has it, so it also stops tasks that are already running.
If a node has not answered in 4 seconds, the edit returns, and `breakpoints_dropped` names the node. Work that is already running there may pass the
breakpoint until it arrives. What you launch after the edit waits for it.

On a loop of one line, a breakpoint stops once, but a condition is tested at each turn.
A breakpoint on a blank or comment line moves to the next statement (`breakpoint_moved`). One that matches no file,
line or function on this machine stays set, and says so (`breakpoint_unmatched`). So does one whose condition does not
parse (`bad_condition`).

If `FILE` names one file on your machine, the line counts in that file, even in a `src/` layout or a checkout that differs from the cluster's code.
The breakpoint finds the same statement in the same function there (`breakpoint_moved`). If it has changed, or occurs several times in a function that has changed,
the breakpoint does not stop, and `breakpoint_unmatched` says so. A catch's line, and a bare line number at the prompt, count in the cluster's text.

A job has one session at a time: a second gets `JobTaken`, which says who has it. A job lasts until its last task ends,
and attaching after that gives `TaskFinished`. Others' jobs and `catch` need [the oncall role](../docs/security.md).
Without it, a step that comes to another user's task raises `Forbidden`, and that task runs on.
The role is also needed for tasks that have outlived their client, or their saved job's result.

### Conditions

A condition or a log message is judged in place, in about 10 µs, if it uses only these:

| | |
|---|---|
| Values | Built-in data, `Decimal`, dates and times, UUIDs, enums and numpy scalars |
| Fields | Those that an object stores, as a pydantic model or a dataclass does; an array's items, unless its memory is a file's or another library's; a table's `len` and `shape` |
| Syntax | Indexing, comparisons, arithmetic, `and`, `or`, `not`, `if`, and comprehensions with one `for` |
| Calls | `len`, `isinstance`, `min`, `max`, `sum`, `any`, `all`, `round`, `str`, `getattr`, `math.isnan` and the like, and the usual methods of text, dates and dicts |

Anything else, such as a property or your own function, runs in a [copy of the task](#expressions) at each hit. So does one that takes
over a million steps: each value that it visits is one, and so are 16 bytes of text. That takes milliseconds, and a `slow_condition` event
says so the first time. Timeouts leave out the time of both.

In a condition, `Decimal`, `date`, `datetime`, `timedelta`, `timezone`, `UUID`, `math`, `np`, `pd` and the script's classes that have reached the worker
need no import, and `__labels__` is a dict of the task's [labels](../docs/tasks.md). If the worker has yet to import the module, the condition runs in a copy.

### Catches

The caught task and what it launches are debugged. Its callers only wait for it, and those that are still running show their variables. A catch has at most one of a line, `raises`, `returns` and `slower`.

- The condition sees the task's parameters, and must be one that is judged in place. On a method, it can also name a keyword that goes into `**kwargs`, unless a global has that name. A call for which it raises or would need code
  to run does not match, and `bad_condition` says why. A decorated function is tested as its decorators first call it, by a catch on its first line.
- With `raises=True`, only a task that raises is taken, in its failed frame, even one that started before the catch. The condition then
  sees the function's variables and `__exception__`. The caller still gets the error.
- With `returns=True`, the condition sees `__return__` and the variables of the task's function, beneath its decorators. The task stops on its
  `return`, with `.retval`, and a step from there follows the result.
- At `FILE:LINE`, the condition sees that frame's variables at each pass, on any of the task's threads but not in its subprocesses.
- A catch by result or by line watches the tasks that start after it is set, and takes a task at most once. A task that does not match stays in its
  usual worker, and its job is not attached. Each test [costs a few microseconds](../docs/benchmarks.md), which timeouts leave out.
  Once that has cost a task a second and a tenth of its own time, the rest of it runs unwatched, and `bad_condition` says so.
- On Python 3.11, a catch by line also adds a little to each Python call of a watched task. There both kinds miss a task while another tool, such as
  `torch.compile`, evaluates its frames, or while another thread of its process is over 100 calls deep.
- If no node has seen the function after a second, `breakpoint_unmatched` says so, and the catch stays set. For a dotted name, a task of it must start in that second, and for a line its function must run.
- If no node answers, `catch` raises `MachineLost`. A node that is silent, or joins later, gets the catch when it is back, and may start a match first.
- A match in or below a second attempt is shown once every node has answered, or has been silent for 3 seconds, as the first attempt may still be starting tasks.
- A match counts once it has stopped. If it is lost before that, the catch takes its retry or the next match.
- If a task that launched it is on a silent machine, a match waits for up to 10 seconds, with its callers' timeouts held. It runs on, with
  `breakpoints_dropped`, if that time runs out, the session is out of reach for 2 seconds, or another session takes its job first. The job is then not
  attached, and the catch stays set.
- With no event, a catch misses a task that another session already has, and a line in a future's done-callback.

### Snapshots

A caught task keeps its caller waiting. With `pause=False`, any catch keeps the task's frames and variables instead, and the task goes on.
No job is attached. The catch ends when it has `count` snapshots, each of another attempt.

`s.snapshots()` lists them, oldest first, and a `snapshot` event announces each. They last as long as the session.

| | |
|---|---|
| `.task_id` `.job_id` `.node` `.labels` `.catch_id` | Which task it was, and which catch kept it. |
| `.function` `.file` `.line` | Where it was. |
| `.backtrace()` | The task's own frames, up to the innermost 24. |
| `.locals(frame=None)` | The reprs of up to 200 variables of that place, or of a frame of the backtrace. The first frame's include `__return__` or `__exception__`. A repr of over 2,000 bytes is cut short, and after 16 KiB in all so is one of over 100. |

Plain data and dataclasses are written out at once. Any other `repr` runs in a [copy of the task](#expressions), so it shows the value as it was,
and nobody waits for it. The task waits only for the fork, which [takes longer](../docs/benchmarks.md) the more memory it has.
Such a snapshot can take 4 seconds to be listed. A value shows only its type if its `repr` takes over 0.4 seconds, the snapshot's reprs have taken 2,
its worker ends first, or that worker has 16 such copies already.

### Slow calls

`s.catch("quote", slower=1.0)` takes a call that has run for a second, even one that began before the catch. Waits count, and queues and the loading of its code and arguments do not.
For an actor's method, the time counts from the call's arrival on the actor's node. Quicker calls pay nothing, and a match can come 10 ms or a twentieth of the limit late.

The task stops at its next line, or where it waits. One that is inside native code stops only when that returns, so use `pause=False` for it. The snapshot of a slow call differs from others:

| | |
|---|---|
| `.function` `.line` `.locals()` | Those of the task's own function, so they have its arguments. `.backtrace()` goes on down to where it is. |
| `.children` | A snapshot of each of its unfinished descendants, outermost first, and up to 64 from each node. Calls of actors and submitted jobs are not among them. |
| `.missing` | `None`, or in words which descendants are left out, as when a node does not answer. |

- A condition sees the function's variables as they are when the call becomes slow, and is tested once.
- A regular expression gives Python's lock up for the snapshot, unless the task has `shares_process=True`. Other native code may keep it. After 1.5 seconds the snapshot then has the stack
  as [`hopstep stack`](../docs/operating.md) reads it, and the arguments as [listings](../docs/security.md) show them. A catch with a condition or a dotted name waits for the lock.
- A descendant that has not started has one frame, with line 0, and its arguments as in a listing. So has an actor's call that awaits, on which a condition cannot be tested. An argument whose name is not known is `args[0]`.

## Stops

A backtrace includes the script under `hopstep debug`, and ends at a saved job's top-level task. An ancestor that launched before an attach is shown where it is now, or by its name alone if it has ended.
The limit of 1,000 paused tasks spares a step's landing and a catch's match, but that of memory does not.

A launching frame's variables are live while that same call is on a stack. Otherwise they are short displays as they were
at the launch, and `.locals(frame).live` is false.

### Expressions

An expression cannot change the job or hang it. Anything that might run user code runs in a forked copy of the worker, with the
thread pools of pandas, polars, Arrow and numpy. So `items.pop()` shows the item and leaves the list alone. What it prints is shown
here, and one that fails raises `EvaluationError`.

It has the context variables and thread-locals of its frame, such as `decimal`'s rounding. In a launching task's live frame, `threading.get_ident()` is not that task's.
The copy can read files, though not pipes or devices, and cannot write outside itself. A file that the task has open only for reading
can be read from where it stands; its other files and connections fail. This guards against mistakes, not against `ctypes`.
It cannot launch a task or `get` a ref: `describe` shows a value in short, and a task that has read it has it whole.

An expression can query SQLite, on a connection of the task's or a new one, as in `p db.execute("select * from rate").fetchall()`. It reads a private version of the last commit, and takes no lock.
That fails if the database is over 256 MiB, or is written without a break for a second. While the task's connection is in a transaction or has a cursor open, use a new one. A server cannot be queried.

In a function of the script, the only globals are those that the task's code uses, as no others travel.

Names that `.exec` imports or sets are your own. They last for the session, through steps and across machines, and any expression can
use them, though no condition can. They are kept as pickles, so a generator cannot be kept. A frame's own name always comes first, and
assigning to one is refused.

`__exception__` is the exception at a failure, and `__return__` the value after `finish` or at a catch by result.

## Steps

`.next()`, `.step()`, `.until(line=None)` and `.finish()` work as in pdb. `finish` lands on the calling line, or in asyncio on the one that awaits the task, where `.retval` is the repr of
what was returned. Off the end of a task they follow its result, and `.retval` shows that in short.

### `into(target=None)`

It lands before the first statement of a child, and the parent runs on. `target` is tried as a variable that holds
the ref of an earlier child, a task id, and a function's name. A number is an index among this line's launches, from 0.

The line runs with its launches held, those in functions that it calls too, until it ends, waits on a ref, or has run
for a second. If none matches by then, they go free and the search goes on to the end of the line. Breakpoints do not
fire meanwhile. In a task, the launches and waits of a thread that the line starts, or of a job that it gives a
`ThreadPoolExecutor`, count as the line's own until the line ends. So do those of an asyncio task that it makes, but
not those of other code that runs while the line awaits or yields. A `submit` is a candidate and then a wait, so the
choice is made before the job is saved. If its key already names a job, the step gives `TaskFinished`.

| outcome | what happens |
|---|---|
| One matches | The step lands in it. |
| Several match | `AmbiguousTarget`. Its `.candidates` stay held, and the same stop now stands where the parent got to. `stop.into(3)` picks one. Any other step, or a resume, frees them all. |
| None matches | `AmbiguousTarget` with no candidates. The same stop now stands after the line. |
| An earlier child is queued or running | It is stopped. |
| An earlier child has ended | `TaskFinished`. |

### `follow(expr=None)`

It lands in the first task that reads the ref that `expr` names, or else this task's own result. The task runs on, past
its own breakpoints, until the step ends.

A read is the moment that a value or its exception is handed to user code. The step lands on the line of the reader's
`get`, as that returns, or before the first statement of a task that took the ref as an argument. If a future or a pool's thread
reads it, the step lands on the line that the task has got to, and that line finishes. `wait`, passing a ref
on and looking at it in the debugger are not reads. An adopted task counts as having read its arguments, and each ref that it or a child read before, or that a running child has.

The step goes into and out of saved jobs. `submit` only passes a ref on, and `job.result()` reads the job's result. A followed job's
result is saved once somebody asks for it, or the step ends. If nobody has asked by the time that the task which submitted the job and all the session's marked tasks have ended, it raises `TaskFinished`.

One reader stops. If it is in an unmarked job of the same client, that job becomes attached.
If a task that launched the reader is then out of reach for 3 seconds, the reader runs on and the step raises `MachineLost`.
So it does if a retry adopts the result after the task has ended. Set a breakpoint in the reader then.

`TaskFinished` says which of these happened: the result had already been read, its last ref was dropped unread, or its
first reader is in another session's job or is a client that is not under `hopstep debug`.

### Every step

- It returns its own landing. Other stops wait for `s.wait()`.
- Once a task may stop, up to eight nodes of its cell import its installed libraries, if those take 50 ms of CPU or more. A step onto any other node, or into code with other libraries, waits for them.
- If it fails before the task has run on, the stop stays usable. It raises `ValueError` if another step or a `pause` stops its task first.
- It raises `MachineLost` within 5 seconds if a machine or worker that it depends on is lost, or if two such machines
  cannot reach each other. A `follow` depends on every machine that has had the ref since it began, unless that only borrowed it and has been drained. A machine that does not answer for 3 seconds counts as lost, even if it is only busy.
  Beside one that loses many of its packets, the error can take 8 seconds.
- After `timeout` (5 seconds; `None` for never) it raises `StillWaiting`, which says what it waits for. The step stays
  armed: `s.wait()` gives its landing or its error, and `s.cancel_step()` disarms it. A step that another thread cancels raises `StepCancelled`.
- `StillWaiting` means that every machine involved has just answered. If one has not, the call waits for the verdict on
  it, so it can outlast its timeout by about 3 seconds. `timeout=0` skips that check.

## What a pause does to the job

A paused task gives up its slot, but keeps its memory. It is never declared failed, and it runs a second time only if a retry above it [cannot adopt it](#after-a-retry). Cancelling it takes effect when it resumes. In the
middle of a step, a cancellation waits up to 2 seconds for the landing.

### Limits on pausing production

A caught task keeps its caller waiting. Two settings bound that wait, and the smaller one counts:

| | covers |
|---|---|
| `s.catch("quote", hold=20)`, or `catch quote hold=20` | The job of each task that this catch takes |
| `hopstep node --max-hold 20`, which `up` takes too | Every job that pauses on that node, by a catch, an attach or a `follow` |

Neither covers work that the session launched: what it has marked, its script, a replay, a record or a copy.

The seconds are those for which any task of the job has been paused, over all its stops and machines. When they are used up, the job is *detached*:
its tasks run on as if you had never come, a step that is under way fails, and you get the event `hold_expired`. The task's node does this by itself, even if the debugger is frozen.
Your other stops, breakpoints and catches stay. The session cannot stop that job again, so an attach raises `StopRefused`.

- An expression that is running finishes first. The wait of a match for its stop, at most 10 seconds, is not counted.
- If the task's node is lost, its retry's wait for the debugger counts too. The retry then starts about 2 seconds past the limit.
- Another job that you step into has a count of its own, and only the nodes' limit.
- A node that cannot reach a majority of the voters keeps the task paused until it can, as the task may have been retried elsewhere. Near the limit, your steps and resumes there wait too.

### Locks and transactions

A paused task keeps its locks, so other jobs can wait for it or fail. If its process has a lock on a file or a connection to a server, the event `holds_lock` names them, just before the stop.
It comes again only when a step has taken another. To look without holding anyone up, use a [copy](../docs/copies.md) or a [snapshot](#snapshots).

The event gives what the kernel shows. SQLite's open transaction is a write lock, and an idle connection in WAL mode has read locks. Whether a transaction is open at a server cannot be seen, so every connection is named.

### Memory

Paused tasks, and the tasks that wait for them, keep what they use or have reserved with `memory=`. None of it is lent to other tasks, so it is all there at the resume.

- **Production that needs that memory goes to another node** at once. If that node has no room either, it tries the nodes in turn, for 2 seconds each. It waits for the resume only if it is pinned to the node or fits nowhere else, and holds back no task that fits.
- **A debugged task that needs it waits** for the resume, and timeouts that wait on that task stop meanwhile. A step or a catch also waits for memory that running tasks have reserved.
- **Paused work may keep three quarters of a node's memory.** A stop that would take more is refused, and the task runs on: a breakpoint gives a `pause_limit` event, a step raises `StopRefused` (a kind of `TaskFinished`), and a catch stays set. Resume another task on that node to make room.
  No one task counts as more than half, so the largest can still stop and step into small ones. A step within a task is never refused.

### Timeouts

A timeout that may have waited on a pause is put off by all of that pause, whether it waits directly, through other tasks or by polling. Other timeouts fire as usual.

| these stop counting | where |
|---|---|
| The `timeout` and `deadline` options | of the paused task, its ancestors and the tasks that wait on it |
| `get`, `wait`, `job.result`, and a future's `result` and `exception` | anywhere, in clients too, unless the caller is cut off as the pause begins |
| `asyncio`'s `timeout`, `wait_for` and `wait`, round an `await` of the paused task | in clients too, except on uvloop |
| Whatever goes by [a task's clock](#a-tasks-clock): the timeouts of `asyncio`, `threading`, `queue` and `concurrent.futures`, a `Timer`, `signal.alarm`, and deadlines by `time.monotonic` or `time.perf_counter` | in any task, and in a script under `hopstep debug` |

After the pause, a result meets a timeout only if it would have with no pause, to within 0.1 s. Here `fast` is paused for a minute, and `slow`
ends meanwhile. The `get` waits out the pause, and then raises `GetTimeoutError`, as it would have undebugged.

```py
hopstep.get([fast.remote(), slow.remote(seconds=3)], timeout=1)
```

A task's own `timeout` and `deadline` work the same way. They are charged for its waits on other tasks during the pause, and for a sleep that is in no loop.
They are not charged for its other code, which may be polling, nor for the turns of a loop that polls.

Saved jobs that wait for each other are all held by a pause in any of them, and run on when it ends.

Timeouts also stop while the debugger keeps a marked task back: until its worker is ready, its session has approved a retry, or an `into` has
landed in it. A silent machine or session prolongs that, and a session that ends as a machine is evicted adds up to 2 s. Each step can leave them stopped for 30 ms more.

After a retry, they stop in two more cases:

- The failed attempt was waiting for a pause. Its callers go on waiting for as long as a task below the retry is paused. An undebugged retry gets as long as that attempt had.
- A call [waits for a task](#after-a-retry) that is paused or in a step. If that step never lands, cancel it.

### A task's clock

A task has one clock. It stands still while the task is paused, while any of its threads waits for a paused task, and while one of its loops polls for one.
So this parent outlasts any pause of `server`:

```py
server.remote()
deadline = time.monotonic() + 5
while not is_listening():
    if time.monotonic() > deadline:
        raise TimeoutError
    time.sleep(0.1)
```

A loop polls if it asks for a paused task's ref with `timeout=0`. While a descendant is paused, so does any loop on the task's own thread that sleeps, launches tasks or
watches a deadline, and that ends on a test of something other than the time, a counter or a local list. Such a loop may really be doing other work, which then counts as taking no time.
The same goes for a task below a paused ancestor that has a `timeout` or `deadline`, unless it has one of its own that would pass first.
A poll that counts its turns, as `for _ in range(50)` does, stays in its `time.sleep` or `Event.wait` until the resume. One that cannot give up goes on turning. [Some other polls](../docs/known-issues.md) give up during the pause.

| these go by the real time | so |
|---|---|
| A task's other threads, except while one is at a stop or waits for a ref. A daemon's polls do not count as waiting | A heartbeat goes on. A loop on such a thread that polls for anything else can give up during a pause. |
| A `Timer` that is a daemon, or that starts the next one | A watchdog of this kind can fire. Any other `Timer` goes by the task's clock, and so do these, on a thread that is no daemon: a sleep or a timed wait that is in no loop, a queue's or a future's timeout in a `for`, and `asyncio`'s timeouts. |
| An `asyncio.sleep` in a `while` loop that only something else ends and that does not `cancel` at a count, except on uvloop | A heartbeat of this kind goes on, though its event loop awaits a paused task. |
| The timeouts of sockets, pipes, subprocesses and native libraries | They fire as usual, even if a paused task is at the other end. |
| `time.time()` and `datetime` | A deadline by the time of day can pass during a pause. |

A reading of `time.monotonic()` keeps its real value, so it means the same in a log or in another process. It is the differences and comparisons between a task's readings that leave out pauses.
For that, readings are of a subclass of `float` or `int` once a pause has come after an earlier one, or if the task may have been given one. A wait for marked work through a future or a lock can count as a pause.
They can be added, scaled, rounded, copied and pickled, but native code that takes only the exact type, such as `marshal`, refuses them.
In such a task, a plain number that is compared with a reading counts as a deadline from before the pause, unless it equals one of the task's readings. So a deadline that is made with `int()` or `float()` afterwards is late by the pause.

### Races

A blocking `wait`, in a task or a client, orders results by when they would have come with no pause. So it waits for a paused task that
could still be first. A marked task's futures and awaits complete in that order too, and as far apart as they would have.

- A step behind such a wait raises `StillWaiting`, which names the paused tasks. It lands once you resume them.
- The thread that drives a `Session` never waits out a pause for the sake of order, except inside `marking()`.
- Faults are not taken out. A stall or a lost machine may decide a race, as it may with no debugger. A result that came while its waiter's own process was stalled is in time for a timeout, as it is with no debugger.
- A retry or an adopted task is not charged for earlier crashes, delays on the network, or timeouts that came in a wait or a stall and that a retry then beat. An adopted task is not charged for a stall of its machine either, which is measured to within 0.1 seconds. It does bring along that of a saved job.
- A task has one clock. If it works on while another of its threads is held, or a future that it has polled, awaited or given a callback, it may be counted as quicker than it is.
- A saved job's time counts from `submit` for the task that submitted it, and from the first wait for anyone else. It ends with the last of the refs in its result.
- A client that is not under `hopstep debug` has no clock, so its timeouts count from the call. The exception is a client that has marked work, while one thread makes one
  `get` or `wait` after another and nothing is launched, nor a subprocess waited for: each then begins when the last would have ended.

### What a debugged job can still see

- **The real time.** `time.time()`, heartbeats and sockets [go on counting](#a-tasks-clock).
  A client's polls, its threads' timeouts and the order of its futures go by the real time too.
- **Outside services.** A database's lock, a lease or an open connection can expire during a pause.
- **Task ids.** An adopted task keeps its own `task_id` and `attempt`, which are not those of the launch that adopted it.
- **Its own locks and threads.** A paused thread keeps the locks that it holds, and the task's other threads run on.
- **Polling.** `timeout=0` never blocks, so a loop that polls makes more turns.
- **Its process.** Marked tasks run in their session's own worker processes, so
  they do not find what the client's unmarked tasks have left in a module. A worker is made ready ahead of a step, so
  a task's modules may be imported on a node that never runs it.
  A subprocess that a marked or caught task leaves running lasts until its client leaves, or for a minute after the detach or that task's end, as it does in an unused worker.
  One that was left in an idle production worker, before an attach, still ends after a minute of a pause.
- **Its speed.** On Python 3.11 a marked task's Python code runs several times slower while the session has a breakpoint, and its timeouts
  are slowed by a generous estimate of that. So a loop that runs by the clock can outlast its timeout.

## When a machine is lost

| what is lost | what happens |
|---|---|
| A paused task's machine or worker | `machine_lost` within 5 seconds, and any use of the stop raises `MachineLost`. The task is retried under its usual rules (`retrying`), and stops at the same breakpoints (`breakpoints_kept`). The old attempt, if it was still paused, never runs another line. |
| The debugger's own link | The same event and error, which say that this debugger can reach no node |
| The machine or the link was only out of reach | `machine_back`, and `s.wait()` gives its stops again. A step or resume that raised `MachineLost` is not carried out later, so give it again. If it got through before the silence, the event says that the task has run on. |
| An ancestor's machine or worker | The task stays paused, and [the retry adopts it or waits for it](#after-a-retry). |
| The connection between a paused task and its caller, or the machine of a parent that has returned its ref | The caller takes the task back (`retrying`, `adopted`), which uses up no retry. One that is not paused and has no retries left fails, with `breakpoints_dropped` after the `retrying`. |
| The connection between a node and the session | As for a machine that is out of reach. After about 20 seconds the voters let that node resume its tasks, and it stops none until it is back (`breakpoints_dropped`). Its retries wait for the session. If one has waited a minute, the session expires. |
| A majority of the voters | Steps go on. After 8 seconds they need the client and every ancestor's machine to answer, and a node with a stop in a saved job moves none of the session's stops until the majority is back. |
| The node that the session connects through | The session moves to another. A machine whose silence may be that node's fault is reported after 3.75 seconds, not 3. |
| The debugger's process or its connection | The session expires after 15 to 20 seconds, and its tasks resume. Until then it can come back, and afterwards it gets `SessionClosed`. A session with no marked work and no catch never expires. Only a majority of the voters can end a session, so with none its tasks wait. |

`s.detach()`, in any state, resumes everything and takes 5 seconds at most. So does a normal exit. `s.sessions()` shows
who holds what, and an operator can end a session with `s.release(id)`. After a detach with every node down, a saved job can wait about 20 seconds more once they are back.

## After an attach

Unmarked work does not record its ancestors, so an attach knows less than a session that marked the job from its start. A catch, and a `follow` into another job, attach too.

| | |
|---|---|
| Its time | It asks every node, and waits 1 second at most for a silent one, which joins in when it wakes. It ends within 5 seconds, or 6 if it overlaps another attach. If the job's owner agrees and then falls silent, it returns with `breakpoints_dropped`, and takes effect when the owner hears. |
| An attach that raises | It has no effect, unless a saved job's owner is lost just after recording it. The next owner then attaches. After `JobTaken` for a job whose top-level task has ended, the tasks that the other session did not have can stay debugged. |
| A task whose parent has ended, without returning its ref | Its backtrace has only the top-level task above it. If eight or more ancestors have a `timeout`, its pause also stops that of every task of the job that is nearer the top than they are. |
| A retry of an ancestor that the attach did not learn of | It cannot adopt a paused task. Its launches of that function wait for the resume. |
| A retry that began before the attach | If it is the retry of an ancestor of a task whose parent has ended, and has launched that task's function by way of the same functions, that task may be a leftover. It is not caught and does not stop (`breakpoints_dropped`). A step that comes to it raises `TaskFinished`. |
| A job whose client has died | Its top-level task runs on for some seconds, and cannot be marked. An attach meanwhile raises `TaskFinished`, and no task whose parent has ended stops (`breakpoints_dropped`) until you attach again. |
| Any machine that has not answered the attach, or a silent client that has part of the job | A task whose parent has ended stops only once that machine answers or is evicted. After 4 seconds it runs on (`breakpoints_dropped`, or `MachineLost` for a step). One that has stopped before is not affected. |
| A backup attempt that had started before the attach | The task and its descendants stop only once the backup's machine has ended it or is evicted. After 4 seconds they run on, in the same way. |
| `follow` | A result counts as read if, before the attach, it went as an argument to a task that has since started or moved, or its ref was returned to another machine and its value followed. |

## After a retry

When an ancestor of a paused task is retried, each launch of the retry first asks the session.

| the launch | what happens | event |
|---|---|---|
| is the same call | It takes over the paused task, or the ancestor of it that it repeats. | `adopted` |
| may be that call with other arguments, such as a time | It waits while the task is paused or in a step, with its callers' timeouts held. If it comes at another turn than the task did, it waits for only 30 seconds of a step. It then runs as a task of its own. | `relaunched` |
| is any other | It runs. | |

If the retry ends without either, or the ancestor has no retries left, nobody will read the task's result (`orphaned`).

- **The same call** has the same code, closure, options and arguments. The order of a dict counts, and that of a set of strings does not.
  Refs count by their values. One that has no value yet is replaced by the retry's, also in the task's children. A child that was waiting for it starts again, which uses up no retry.
  If the task has put it in a closure, a saved job, or a value that it has passed on or that is over 32 KiB, or while a running child may have read it, the launch is another call.
  An adopted task's refs have the retry's ids. So one whose id the task or a child has taken, with `hex()` or `binary()`, makes it another call.
- **A ref's text** is its id, so keeping some with `str()` or `repr()` makes it another call too. Logging does not: text that is only formatted and given to `print` or a `logging` logger is not kept. In marked work that holds for `hex()` too.
- **A ref's hash** goes by its launch's turn. If the retry launches in another order, a task that has put those refs in a set or a dict is another call. So is one that had begun before an attach.
- **A call that may be the same** is any other launch of that function, unless it repeats one that the lost attempt had made
  before. So if every call of a fan-out has a time in it, they all wait. Of a call from before an attach, only the first and last 512 bytes of its arguments are known.
  So a loop whose calls differ only between those is held at its first, and comes to the paused call after the resume.
- **After the resume** the old task has 5 seconds to finish before the waiting launch runs. A later equal call can still take its result, for 60 seconds.
- **Once a launch that may be the same has run**, the old task and those below it stop no more.
- **Other work of the replaced attempt** is ended if it comes to a breakpoint. If the ancestor only raised, it runs on, with `breakpoints_dropped`.
  What that work launches waits if it may be the call that the retry has paused, until 5 seconds after the resume, or that the retry has adopted, until it ends.
- **An attempt whose owner lost touch with its machine** is ended there before a stop in the retry is shown. If that machine is silent, the stop waits for about 3 seconds.
- **A paused task that nothing adopts** can be stepped. What it launches waits while the retry has that call paused. It runs on for up to 75 seconds after its resume.
  If it reads a ref that was lost while pending, it waits as long.

### A copy that had started

A parent that raises leaves its children running, and its retry launches them again. If one of the retry's then stops, the old one stands still (`relaunched`).
It waits before its first line, or its own thread finishes the line that it is in. Its other threads run on, as those of a paused task do. It gives up its slot, and the timeouts that wait on it stop.

- The same goes for the paused task's own earlier attempt, if that lives on after a lost connection, and for a copy that another session has.
- The stop is shown once an attach to its job has ended and every machine with the session's work has that order, or has been silent for 3 seconds.
- The copy runs on at the resume or a `follow`, and after a second of any other step, as it may have a lock that the task needs. It stands still again at the next stop.
- A copy that has begun cannot stand still while it may hold what others need: while its process has a file lock or a connection to a server, or is shared. Nor can one that has a subprocess, or one that has other threads until its own comes to a line.
  No stop is shown beside such a copy. The stop waits 2 seconds for it to end or stand still. After that both run on, with `breakpoints_dropped`, or `AmbiguousTarget` for a step.
- The old attempt's other calls run on, unless they [may be the same call](#after-a-retry).

### A job that is submitted again

A retry that calls `submit` with no key, or with another key, makes a new job, as it would with no debugger. Its `submit` returns as usual. While a task of the old job
is paused, the new job waits, with its callers' timeouts held (`relaunched`). This holds whether or not the submitter is debugged.

- It also waits for the first 30 seconds of a step, and for 5 seconds after the resume. A detach frees it at once.
- A job that has the old key is the old job. Any other key proves nothing, as a retry may make a new one.
- Another branch's job of that function can wait too, if a task above its submitter was retried. So can one with the same arguments, if a task above the paused job's submitter was.
- Of the retry's other jobs of that function, the one whose arguments are closest to the paused job's waits, and the others run. So a sibling can wait until a closer job is submitted.
  If the old job's top-level task had ended before the attach, its arguments are not known, and up to 16 jobs of each submitter wait.
- A new job that was still loading its code or arguments at the stop waits before its first line.
- A new job that had started before the stop starts no task of the paused task's function at that task's depth until that one has ended, or for 5 seconds after its resume.
  Such tasks that are running [stand still](#a-copy-that-had-started) if they or their job have the same arguments, or the job is the session's. The rest of it runs on. The same holds for an earlier attempt's job, if the paused one is the retry's.
- If the submitter is not debugged, or a task has been retried, the job's first stop waits until every node has answered or is evicted. After 4 seconds
  it runs on, with `breakpoints_dropped`, or `MachineLost` for a step.
