# Actors that blocked each other

Subject: Actors and resources

**Found by** a model tester, with no fault. One actor's method sent 800 MB of calls to a second, which sent each result back. Both blocked in `.remote()` for ever.

**Cause.** [3280](3280-a-tasks-calls-were-never-held-back.md) holds a caller back on an overloaded node until its calls have been taken. That is sound for children, which need nothing from their parent. An actor can be waiting for its caller.

| option | why not |
|---|---|
| Never hold an actor back | The middle of a pipeline then fills its node, and a task that an actor waits for still hangs |
| Hold nobody back for an actor that is itself blocked | The head of a pipeline then fills its node |
| Let a few calls through after a second with no progress | A slow actor's queue has no bound, and by my reckoning the tester's job takes 50 s |

**Fix.** A launcher that is blocked for its calls sends a probe five times a second. It goes to the actors that those wait for, and on through whatever they are blocked on: their own calls, and the tasks and calls in their `get` or `wait`. If it comes back, the launcher may make calls freely for a second. So a pipeline stays bounded, and only a ring grows, as it must. A task that is not blocked sends nothing.

A probe does not follow a wait that the node cannot see, such as a poll or a lock, nor one for a borrowed ref. Such a ring still hangs on an overloaded node.

**Test.** `test_calls_are_not_held_back_for_an_actor_that_waits_for_their_caller`.
