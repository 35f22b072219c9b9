# Waiting never moves an item

Subject: Actors and resources

**Found** by a model tester. A `Queue.get_async` under `asyncio.wait_for` swallowed a later item. Items came back changed by the queue's older code. With 1,000 waiters nothing else was served.

**Cause.** `get` and `put` were calls that waited in the actor and then moved an item, whether or not their caller was still there. The actor unpickled each item, and had the default concurrency.

**Fix.** `take` and `put` never wait. A caller that must wait makes a call that only says when to try again, and how much of its timeout is left, so timeouts stay on the actor's clock. A `take` that is given up is followed by `put_back` with its ref, which goes ahead of that caller's later calls. Items are a pickle and its refs. Concurrency has no limit.

**Whom to wake.** A woken waiter may be dead, so a wake cannot be final.

| design | 1,100 producers, room for 10 |
|---|---|
| Wake one, and twice as many each 50 ms while there is room | Not done in 60 s |
| Wake as many as there is room, each 50 ms | Not done in 60 s on four nodes, though about 2 s on one. My guess, the doubling, was wrong: a wait returned at once if there was room, so all came back for each place |
| Count those that are expected, wake only for the rest, and forget them after 50 ms | The whole test file takes 5 s |

**Cost.** A caller that has to wait makes three calls for one. Each dead waiter can delay an item by 50 ms. A consumer that is killed between `take` and its answer still loses that item.

**Tests.** `tests/runtime/test_queues.py`.
