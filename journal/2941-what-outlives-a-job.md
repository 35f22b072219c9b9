# What outlives a job

Subject: Saved jobs and their store

Model-made. [An outside trial](2940-an-outside-trial-under-faults.md) found one cause twice. A retry and a copy's end both went by a job's *tasks*. But a call of an actor is a job of its own, and a thread outlives its task.
Only the chosen designs were built.

## A retry

A job gave up on its charge after a timeout, and was retried. In all of seven such cases the new job began within 0.1 s, beside the charge: five kinds of call of an actor, a thread and a subprocess. So a job that first looks for an earlier charge makes a second.

| option | verdict |
|---|---|
| Make the call part of its caller's job | A job's cancel would then reach a shared actor's method, which the manual rules out |
| Send the caller's job with each call | The actor's node forgets a withdrawn call, so it would see no more than the caller's node does |
| **The caller's node notes the job beside each unanswered call, and a worker that a thread keeps notes its last job** | Chosen. No call or task sends anything more |

Tasks are waited for with no limit, as a cancel ends them. Nothing ends a `Queue.get` that the old job has left. So this wait is 10 s, and then the retry is refused unless it is forced.

**Left.** A call whose ref has failed may still run, as after its cancel or the loss of its caller's node. A subprocess cannot be told from the pool of some module. A job that the old one has submitted is meant to outlive it.

## A copy

A copy that had been allowed a server made an actor, which posted ten times a second. It went on at that rate after a detach, and after a resume at an effect. A thread that a task had left did the same, and would have for a minute.

A node now ends confined attempts by their confinement, whatever their job. It does so when their session ends, and when a copy's top-level task has been cancelled, of which the session tells every node.

- An actor dies for good. Had its worker only been killed, `max_restarts=-1` would have started it again and again.
- A task is cancelled, so its `finally` blocks can still give back a lock on a server.
- A worker with no task is killed, if it has a thread or a subprocess left.
- An allowed call of a shared actor is left alone, though it carries the confinement. My first version cancelled it, which would have interrupted production's `async` method.

## Resources

While a copy was paused, production's next task that needed its licence waited for the resume. A copy now goes to a node that has its resources, and takes none. It is told the first GPUs' names, and cannot open one anyway.
So a resource of 1 no longer keeps a copy's own tasks apart. A ledger for each copy would, but then each queue of waiters needs the copy in its key too.
