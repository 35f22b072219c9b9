# Actors' refs, paused resources, and what Ray does

Subject: Actors and resources

This entry is model-made.

## A ref that a method returns

It was only lent, so it was lost with the actor's node. Clients had since come to join the line of owners of any ref that they are lent, which mended the plainest case by itself. It did not cover a detached actor, or a caller that is an actor.

| option | outcome |
|---|---|
| Hand it over only if the instance has let go of it | The worker would have to answer in two steps, and a cached ref would stay exposed. Not built |
| Hold the answer until the ref has a value | A task that waits for the caller's next step would deadlock. Not built |
| **Hand it to the first caller, as a returned ref** | Built, in one clause. [The earlier objection](1240-a-check-of-actors-resources-and-logs-under-faults.md#options-that-were-not-built) was that the first caller's cancel would end it for all. It is another job's task, so it does not, and a test shows that |

A ref has one line of owners, or it could get two values. So a second actor that is given the same pending ref is still only lent it, which is a known issue.

Two more faults were found by reading. An answer that waited for its node's lease did not hold its refs, which the instance had dropped. And a client could be made a later owner of an actor, or of a call of one.

## Timeouts behind a paused task's resource

An attempt that waits for a resource now goes at the pace of the slowest holder on its node, while that is paused. It reuses the field by which a call goes at its instance's pace.
Only a pause counts, so a marked task's start-up holds no timer of production's. A waiter still tries another node every 100 ms, and its timeouts run while it is on the way, or waits where no holder is paused.

## Timeouts inside a method

`Queue.get(timeout=)` waits for a call that has not been made, so no hold can come along the path of a result.

| option | outcome |
|---|---|
| Time it in the caller | The caller's `get` has no hold either, and a late item would have to be put back. Not built |
| Any private actor stands still while a holder of its handle is paused | Its sleeps would stand still too. With two tasks at one breakpoint, a step of one over a call that sleeps would wait for the other's resume. Not built, so an actor's own timeouts stay a known issue |
| **The same, for the actor of a `Queue` only** | Built. It has no sleeps. A process says which of its handles are queues', and a holder that is held tells the actor's node |

A consumer is a holder too, and is held by the queue, so paces go round a ring. The trail ends that, and is now also checked on the way from an instance to its call.
A shared queue is never held, as production's calls would wait.

## What Ray 2.61 does

A script asked a local Ray, and the tests assert the same.

| case | Ray | before |
|---|---|---|
| The actor that made an actor is killed, or loses its last handle | The child dies, whatever its `max_restarts` | It lived while it had a handle |
| The task that made it crashes, or is cancelled with `force=True` | It dies | The same |
| That task returns, raises or is cancelled gently | It lives | It lived |
| `cancel(force=True)` of a method, ended or not | `ValueError` | A gentle cancel |
| `get_assigned_resources()` | Leaves out amounts of 0, and has `memory` in bytes | Missing |
| `async def __init__` | Works | Python's own `TypeError` |

I had meant to end an actor whenever its maker's attempt is given up. But an attempt is also abandoned when a backup beats it, and others may be using an actor that it made with `get_if_exists`.
A timeout, which Ray lacks, counts as a crash.

To refuse a forced cancel wherever the ref has gone, its pickle says that it is a method's. Asking the owner would make every forced cancel wait, and a bit in the id would change how ids are ordered.
