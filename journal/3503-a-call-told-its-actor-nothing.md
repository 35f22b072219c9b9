# A call told its actor nothing of the client's files

Subject: Actors and resources

**Found by** a model tester. The client made an actor, then imported a ledger and wrote rows. A method's lazy import emptied the ledger, and a lazy set-up dropped the client's table, with no error.

**Cause.** An actor's life was one task, so it knew the client's files and set-ups only as they were at its creation. The rule is now that a call is launched, begins and ends as a task does. This entry is the launch.

**Options.**
- Give each call a whole state, as a task has. A changed state needs a new process, which an actor cannot have.
- Send the news once. A restarted actor would lack it, and that call may be cancelled.
- A blob that nodes keep. It saves bytes, but needs a new message and its own recovery.
- Put it before the arguments of every call, once there is any. Chosen.

**Fix.** `briefings.rs`. The briefing is the files' description, unless the actor was made with that, and the class's set-ups that the client has run. The actor reads each distinct one once, before it loads the arguments, and only from the client that made it or that client's tasks. A call also flushes the client's shared files, and the actor compares its connections before a method as well as after.

A first idea was to reuse the verdict's watch. That does not cover a set-up's flag, which the state's watch does for tasks. So the client watches the places that are the worker's own and still untouched. Each can change only once, so a client that keeps counting in one pays for one new verdict, not one for each call.

**Cost.** CPU of the client's thread for one `.remote()`, the best of 7 rounds of 900, twice, on a busy machine and a development build:

| | before | after |
|---|---|---|
| Nothing new | 1.6, 1.7 µs | 1.9, 2.0 µs |
| 40 imports and a set-up since the actor was made | 1.5, 1.5 µs | 2.0, 2.1 µs |

A class's first call makes one verdict, and a call with a briefing copies its arguments once more.

**Left.** Only the process that made the actor knows its class, so a task's call brings the files but not the set-ups.

**Test.** `tests/runtime/test_actor_calls_as_tasks.py`.
