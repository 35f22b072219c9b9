# The failure that was the model's, and the fault behind it

Subject: The simulation and fuzzing

## The problem

Seed 280232 broke "an evicted machine's paused attempt never moves", and nobody knew why. An earlier try, closing the fence
for every traced thread, had changed nothing.

## The cause was in the simulation

A real node reads its lease off the clock. The model copied it into the host once a turn. The loss of a channel comes in between
turns, so the runtime saw the lease of two seconds before, and rightly opened its fence. With the lease set at every input
(78450d9), the seed passed.

## What the trace also showed

Just before the thread was let go it was sent `Interrupt`, and the oracle did not count that as moving. But an interrupt wakes a paused thread and raises
`KeyboardInterrupt` in it, so its `except` and `finally` blocks run. Those are lines of the old attempt. Counting it, **96 of
50,000 seeds failed**. The order is plain: a frozen node wakes, and reads the session's `Discard` before the news of its own eviction.
The end-to-end test for this promise has no `finally` in its task.

| option | verdict |
|---|---|
| Kill the worker | Not built. It takes paused neighbours with it. |
| Never wake a discarded thread | Not built. It needs a new state in the tracer, and the thread keeps its locks for ever. |
| Send `Discard` through the fence like a move | Not built. The session's word opens the fence, and that word is worth nothing for an attempt that it has just replaced. |
| **`Discard` needs a lease** (18fbb08) | Chosen. An evicted node never gets one. Other threads still move on the session's word, but the session's end waits too, as it would wake the thread. |

A node that was never evicted still runs those blocks, as it does for any abandoned attempt.

A million more seeds found two more ways past the fence (899d679). An attempt that paused only *after* it was given up for lost was
resumed as stale, and is now discarded. And a thread can pause in the instant of the session's end, so the fence now asks whether
anything is traced. That is the change that had "changed nothing": it was right, for another seed.

## The step that stayed armed

In 209859 and 218921 a `Move` reached a worker that exited before its tracer could refuse it. The idea at hand was to note each move's worker and fail
the step at that worker's exit. That would also fail a sound `into` whose parent's worker exits while the child is starting. The agent
already knew enough: a step outlives its task only if the tracer has passed it on, to a child or a result. Any other now fails with the task.
