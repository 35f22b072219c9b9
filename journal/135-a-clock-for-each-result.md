# A clock for each result

Subject: Holds, timeouts and races

## The problem

0.3.0 stopped timers during a pause, and ordered a marked `wait`. Small programs with no fault still gave other answers under the debugger:

- `future.result(timeout=)` and `asyncio.wait_for` timed out.
- `as_completed`, and a client's `wait` on a caught task, had another winner.
- `get([fast, slow], timeout=1)` succeeded, as `slow` ended while `fast` was paused.

A stopped timer says only that nothing fires *during* a pause. The rest of the job goes on, so something must say afterwards what would have happened.

## Stalls went first

[Credit for stalls](105-a-stall-in-a-race.md) needed a heartbeat, a progress clock, questions to a late result's source, and a wrapper round `time.sleep` in every
production worker. A fault can decide a race with no debugger too, so the promise no longer takes faults out. 661a1c9 removed 757 lines and added 35.
The tests and scenes that asserted such credit went, and the simulation excuses a race whose quick task's machines were harmed for over half its lead.

That left [a freeze during set-up](137-set-up-in-a-freeze.md) credited to one racer and not the other.

## The rule

Each debugged attempt and result has a clock that leaves out pauses. A pending result cannot end before the time that its clock reads.

| who | goes by it |
|---|---|
| `wait` | Sorts by those times, and holds out for a pending result whose clock is earlier. |
| a timeout of `get` or `wait` | Is missed if the result's time is past it. Is extended if the result's clock has yet to reach it. |
| a task's timeout | Spends what its clock skips when a wait ends. |
| a future or an await | Is answered when the attempt's clock reaches the result's time. |
| an event loop | Reads the attempt's clock as `loop.time()`. |

This replaced [two lag figures](92-credit-in-a-race.md) with their anchors. It did not make the code smaller: holds, times and races were 1,210 lines in the
agent with stalls, and are about 1,280 without, as they now cover futures, deadlines and clients. The worker has 77 more.

## Options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| What an executor reports | The attempt's undebugged age | Takes network delay out too. A task that makes many calls would beat a sleeper with no pause at all. |
| | **Its lag** | Chosen. Only an adoption sends an age. |
| When a future is answered | As soon as the order is certain | After the resume all complete at once, so `FIRST_COMPLETED` gives two, and no loop timer fires between them. |
| | **When the clock gets there** | Chosen. It replays the gap in real time, as nobody knows whether the task is idle. |
| asyncio | Hold only the timers round a ref | Python 3.11 does not say which task awaits which, and a race against `asyncio.sleep` has no such timer. |
| | Ask the node as a timer fires | A timer that is set after a pause would be dated by a stale lag. |
| | **The node tells the worker of each change** | Chosen. A process that is told of none is not patched. All of a loop's timers stop together. |
| A client's clock | One for the process | One thread's pause would make another's `get` time out. |
| | **The lag rides on the refs that a `wait` leaves** | Chosen. It sets order, and never causes a timeout. |

The thread that drives a session does not hold out for order, as it may be the only one that can resume the task.

## Too much credit is the safer error

A deadline that the debugger makes a job miss is worse than one that it lets a job meet. So each doubt goes one way. A result of unknown time counts as
delayed by all its reader's lag. Lag that a task may have worked through, under slow tracing or beside a held future, does not count against its timeouts.
A wait that begins while another thread is held does not move the clock, or a heartbeat thread would drag it through the pause.

## Wrong guesses

- **That a failure has a time.** A task missed a deadline, cancelled its child and read it. The child had timed out during the pause, and the parent's clock jumped 48 s. 6 of 3,000 seeds failed before this was mended.
- **That a saved job could take the lag of its first reader.** Its ref is shared by a node, and its owners count from their own start. 30 of 10,000 seeds with
  untidy programs timed out. Counting from each reader's wait left 1, after a kill and a freeze of 30 s, which was not traced.
- **That an adopted attempt's age should not count for deadlines**, as a fault may have made it long (a3da95f). That mended one seed of 10,000, and let 7 meet a deadline
  that they should have missed. It counts again since 88b9157.

Reading also showed that a `submit` which waits for a paused argument held no timer.

## The two known breaks

- *A pause decides a race when a machine freezes during a step.* The freeze decides it, which the promise now allows.
- *A timeout fires seconds late after a death and a detach.* The retry waited out the session's last word with timers stopped. They run since b2bfb61.

## What is left

- A task has one clock. One that works on beside a held future or thread is counted as quicker than it is.
- Loops that do not derive from `asyncio.BaseEventLoop` keep real time, and so does a client's unless it runs under `hopstep debug`.
- A pause between `submit` and `job.result(timeout=)` can let the job meet a deadline that it would have missed.
