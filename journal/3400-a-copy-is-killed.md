# A copy wrote to production as it ended

Subject: Records and copies

A model tester found this twice. After one `allow` of a connection, `quit` let a paused copy run on to its next line, which sent a second charge.
And a resume before another effect ran the copy's `finally` block, which wrote FAILED over a real order's PAID.

## Cause

A copy was ended as any job is. A session's end resumed its stops and then cancelled them, and a cancel raises in the task. A connection that has been allowed is an ordinary socket, whose writes nothing holds.

## The rule

A copy's processes are killed before anything lets a thread go (`runtime/src/executor/confined.rs`). That covers a resume at an effect, a detach, a session that expires or that a node stops hearing, a cancel of the whole job, a lost owner, a shortage of memory and a node that shuts down.
Only what the copy's own code asks for is still an exception: a child's timeout, or its cancel by its parent.

- A kill goes through the fork server, and a message through the ring, so the node tells a killed worker nothing more.
- A parent on another node could hear of its child's end before its own, and run its `except` block. So a node that ends a part of a run first sends `EndRun` to the nodes that own or run its neighbours. Channels keep their order, so the end arrives before any failure that comes of it.
- Idle workers are killed too, as exit handlers can send. One of them used to be kept, to keep the session's layers. The node now holds those until the session ends, which also mends writes that vanished between two tasks of a copy with `max_calls=1`.

## What was not chosen

| option | why not |
|---|---|
| Cancel before the resume | `finally` still runs |
| Report only the top-level task's end | The owners of unread children and of actors would wait for ever, and a ref that is shared between siblings still fails first |
| Shut the allowed sockets, then cancel | A command that the copy has started has sockets of its own |

**Cost:** one new message, and a server sees a dropped connection. The tests are in `tests/debugger/test_copy_ends.py`.
