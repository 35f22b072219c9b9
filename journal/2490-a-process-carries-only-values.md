# A process carries only values from task to task

Subject: Refs and large values

**Problem.** A module could hand one job's pending ref to another job, which then got the first one's cancel or deadline. The owner guessed whose error each reader should get, from which processes held the ref and whom they had served.
Models found five ways in which the guess was wrong ([2282](2282-whose-deadline-a-kept-ref-had.md), [2283](2283-another-branchs-end.md), [2287](2287-a-given-ref-was-taken-for-a-kept-one.md)), and two mends were undone. One of the five lost a task in a program where no module kept anything.

**Rule.** If a ref outlives its task in a worker, that worker takes no task until the ref, and all inside it, has a value. If one fails, the worker ends. So there is nothing left to guess.

| option | result |
|---|---|
| More cases in the guess | Each of the last two mends made a commoner program wrong |
| Raise on another job's pending ref | On paper: `@cache` would fail, but only under load |
| Give the kept task to the client | On paper: its deadline and lineage would have to change on other nodes |
| **Park the worker** | Taken. A model's trial passed all seven known cases. With 100 jobs that pass on a load of 1 s, its loads rose from 8 to 18 |

**How the worker knows.** The trial kept one count for the process, and the node then went through all of the worker's grants, every 5 ms. That is quadratic for a cache that grows by a ref with each task, and says nothing in a shared process.
Now each attempt has a ledger of its live refs, and names those that are left once its young garbage is collected. A task that keeps nothing sends nothing. One that keeps a ref with a value costs a round trip to its node.
The node waits for one pending ref at a time, the newest, and looks again when that comes or the worker releases any.

**Exempt** are refs that belong to no task's job: the client's, a saved job's result, and an actor's handle, which is pending for the actor's whole life. An actor's calls are all one attempt, so the rule never meets them.

**Bound.** A kept ref that never ends costs a process for each task. Past 32 for one client, a node ends each further one, and logs that.

**Deleted:** the guess, the table of which values hold which pending refs, four fields of each owned task, a worker's last job, and a flag of `Cancel`.

**Worse.** In a process with `shares_process`, a second task can take the ref while the first still waits. The guess had that case right, and it is now a known issue. Such functions were already to change no process-wide state.

**Missed.** A model that tested the rule found two things that carry a task's end past it. Both are known issues. The mends below are model-made too, and only on paper.

| a module keeps | what later tasks get | a mend, and why it is not small |
|---|---|---|
| `Index.remote(load.remote())` | `ActorDiedError`, once the first task's deadline or cancel has ended `load`. The rule takes a handle to be the same in every job, but it is so only when its constructor has its arguments | Park until the constructor has them. Only the actor's owner knows that, so a borrowed handle needs a new message. And an actor that died later must not end the process |
| `load.remote().future()` | `RuntimeError`, with no cancel at all. The future reads its ref for the task that made it, and keeps the error that this task has ended | Let it read for no task, and park until it has. But that error also frees the ended task's threads, and its done-callbacks would run in a later task. Ending the process instead would cost one for each future that is merely dropped |

**Tests.** `tests/runtime/test_parked_workers.py`. Twelve older cases were set up by two jobs that got one pending ref. They now assert that each has its own, or borrow the ref of an actor's call.
Of 20,000 fresh seeds, the same two break a rule before and after. The simulated worker keeps no refs, so that checks only the deletion.
