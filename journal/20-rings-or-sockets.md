# Rings or sockets between a node and its workers

Subject: Workers and their processes

## The problem

Every task crosses between a node and a worker twice, and once more for each launch and each `get`. Two needs pull
against each other. Messages must be batched, since an unbatched hand-over costs more than a small task. But a
`Finished` that waits in the worker's own memory for a batch to fill is lost if the next task crashes the process, and
then a finished task runs again. With a socket, only a system call for each message avoids that.

## What was measured

`crates/ring/examples/handover.rs` holds both designs, so the loser is still there to run. A node thread keeps a window
of 200-byte messages in flight, and a worker thread answers each with a message that would outlive it. They are threads
rather than processes, and there is no Python. A shared AMD EPYC virtual machine, release build, 100,000 messages.
Figures are µs for each message, and CPU leaves out the task's own time.

| in flight | task | cores | rings, CPU | socket, CPU | rings, wall | socket, wall |
|---|---|---|---|---|---|---|
| 1 | none | any, 3 runs | 49–56 | 56–65 | 67–77 | 72–87 |
| 32 | none | any, 3 runs | 1.9–3.0 | 3.4–5.8 | 2.4–3.9 | **2.0–3.5** |
| 32 | 10 µs | any, 3 runs | 2.5–3.7 | 8.2–11.0 | 13.3–14.7 | 13.4–15.5 |
| 1 | none | one, 1 run | 7.7 | 13.6 | 7.7 | 13.6 |
| 32 | none | one, 1 run | 0.8 | 4.7 | 0.8 | 4.7 |
| 32 | 10 µs | one, 1 run | **1.2** | **12.0** | 11.2 | 22.0 |

The last row is the one that decides: a one-core machine with a queue of short tasks. Each write to the socket wakes the
node, which takes the core from the worker, so the hand-over costs more than the task. With rings the worker writes
without ringing, and the node is woken once for the lot.

Shared memory does not help latency at light load across cores. Nearly all of those 70 µs are two wake-ups of an idle
virtual CPU, and both designs pay them. With a core to spare and no work, the socket is even the faster by the wall
clock, as the node refills the queue while the worker drains it.

## What else the rings gave

- **Taking an offer back needs no answer from the worker.** It is one compare-and-swap on a seat, so it works on a worker
  that is stuck in a C call, frozen or dead. Over a socket it would be a request and a reply.
- **The node knows whom to blame for a crash**, from one word that the worker stores, with no message.

## What went wrong

The first version let a worker write lazily whenever its own queue was not empty. That queue cannot show that the node
has taken the offers back, so a long task's launches could have stayed unread until the task ended. It was found by
reading, while the worker loop was being written. The rule now looks at the seats, and whichever side empties the last
seat makes the node read once more. A test held that until ba9d3f3 changed the rule, and
`a_lazy_write_wakes_only_a_node_that_would_not_look_by_itself` holds the new one.

## Doorbells

| sleeper | sleeps on | why |
|---|---|---|
| the idle task thread | a futex in the shared page | the cheapest, and another of the worker's threads can ring it |
| the control thread | a socket | its end of file is how a worker sees its node die |
| the node | one eventfd for all its workers, edge-triggered | it fits in epoll, and is never read, which saves a system call |

Not tried: spinning before sleeping. It would cut the 70 µs, but it spends CPU, and the number that matters is tasks for
each core.
