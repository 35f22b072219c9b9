# A reader's claim came too early, or took too long

Subject: The marker, steps and `follow`

**Found by** two model testers, in four scripts.

| how it showed | cause | fix |
|---|---|---|
| `follow` landed in a call that waited in a busy actor's mailbox, after a task had read the result and ended | A call claimed its arguments as it arrived | It claims them when the actor has room to start it |
| `follow` landed in a task whose module was still being imported | A task claimed as it left its queue | A marked task claims from its worker, once it is loaded |
| After a detach, a saved job blocked in a `get` of its own stored argument while its submitter was suspended, and saved a timeout | The client was still that value's arbiter, and no eviction ends a client's silence | Unmarked work waits four seconds for a client. If a step then comes with a late answer, it fails, and lands in no later reader |
| A marked chain over a slow link took twice as long, and missed timeouts | Each task's claim is a round trip, which was charged to the job | Timers stand still for it, as for a worker's start |

An unmarked task still claims as it leaves its queue, since a step must be able to move it to a session's worker. So does one that a step already awaits.

One second was tried first. Under load, a step beside a frozen node then failed once with the wrong error, by what looks like this path; with four, 40 such runs passed. The wait still counts against the reader's timeout.

Clearing the arbiters at a session's end was the first idea. It misses the nodes that never heard of the session, and makes unread results count as read for the next one.

**Tests.** `tests/debugger/test_claims.py`.
