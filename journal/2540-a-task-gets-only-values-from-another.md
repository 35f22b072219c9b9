# A task gets only values from another

Subject: Refs and large values

This entry is model-made.

**Problem.** [Parking](2490-a-process-carries-only-values.md) left three ways for one task's end to reach another through a module: a ref in a shared process, an actor's handle, and a future. Each had a test that was expected to fail.

**Rule.** What a task finds of another's gives it the value, or the task runs where it makes its own. Parking was that rule for refs and for tasks that start later. It had three exemptions, and each is now gone.

| what escaped | why | now |
|---|---|---|
| A handle | It was left out of the ledger, as its ref is pending for the actor's whole life | It is in the ledger, and holds its constructor's arguments until that returns. A node that does not own the actor cannot see those, so it waits for the actor's place. No new message was needed |
| A future | It dropped its ref when its task ended, and kept that task's error | It keeps the ref until it has a value, so the process parks. Each task that looks at it waits for the ref itself |
| A task that had already begun | Parking only stops tasks from starting | The worker knows whose ledger each ref is in, and tells the node when another task *takes* one. The node judges that task when it is about to read an error, and at its end |

## The shared process

Only the last was built, so the others have no figures.

| option | outcome |
|---|---|
| Start no task while a waiting one has a pending ref | That is every waiting task, so nothing would be shared |
| Run the taker again alone, at once | With no fault at all, 1,000 tasks that await one cached load would need 1,000 processes and loads |
| Block the taker until the value comes | `wait(timeout=0)` would block, and a caller that wants the ref in order to cancel it would hang |
| [The owner's guess](1942-another-jobs-cancel.md), as in 0.6.0 | It could not tell a kept ref from a given one |
| **Run it again only if the ref is cut short** | Taken. A cancel, a deadline, a loss or a dead actor counts. An exception is shared as a value is, or a load that always raises would run every taker again |

A taker that passes the ref on, and ends while that is pending, runs again in a process of its own. Nothing could shield whoever has the ref by then. That is the one case in which a task runs twice with no fault.

**Cost.** A task that takes nothing sends nothing. In a shared process each use of a ref compares two pointers. A process that keeps the handle of a dead actor now ends, once.

**My mistake.** I put the check where a ref is pickled, and missed that plain values have a faster pickler. A returned ref then still got the cancel, which the new test showed.

**Left.** A taker that sees the ref end only by `wait`, or in a future that another task has read, runs on until it reads an error or ends, and is run again then. An asyncio future or task that a module keeps is still cancelled with its task.

**Tests.** `tests/runtime/test_anothers_end.py`. It also checks that neighbours which nothing ends run once, and that a dropped future parks no process.
