# A stall in a race

Subject: Holds, timeouts and races

## The problem

On [800 machines](104-eight-hundred-machines.md), a quick task was detached, its machine stalled for 2.6 s, and the slow task won. With no pause it would have
finished long before the stall. [Lag](92-credit-in-a-race.md) left out every fault, on the view that a stall is not the debugger's doing. But a pause moves work in time:
into a stall that it would have missed, or out of one that its rival meets.

Of 15 new tests with real processes, 9 failed on that code. They stall the task, its parent or its child, after a resume or a detach, and stall a rival during the pause.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Credit every gap in the node's heartbeat | A sleep goes on through a stall. A task that sleeps 1.5 s and stalls 20 ms in would count as 20 ms long, which no undebugged run can give. |
| Charge a stall only if the unpaused timeline reaches it | Needs the same measure of cost, and also each stall kept, to charge it later to a task that was paused through it. |
| **Take what a stall cost out of every debugged attempt** | Chosen. The order is that of a run with no pause and no stall, and there is one rule. |

So a marked task can win a race that the same stall would have lost it with no debugger. That answer is still one that an undebugged run gives.

## What a stall cost

A worker has a clock of *progress*, which its node reads: its CPU time, and the time that a task's own thread has spent in `time.sleep`. A stall cost what that clock did not count.
This also covers a node that stalls while its workers run on. The end of a sleep cannot be seen from outside, so a worker's `time.sleep` is a wrapper that writes it to shared memory.

The end of any other blocking call is unknown. One that was blocked for a whole beat before the stall, or still is for a beat after it, earns nothing.

Three more ways into a fault came with it:

- **A launch into a stall.** A report now gives the attempt's age, so its owner sees how long the task took to arrive.
- **An eviction.** The retry goes on from the time of the lost attempt's last word.
- **A launch after a detach** has no marker, so its executor is told to keep time. That is passed on for 60 s, or a job would pay for ever for one attach.

## A wrong guess

I expected a child's stall to need nothing more, as its credit reaches the parent with its result. All three tests of it still failed. The waiter had asked the parent's node
whether the parent would still be running, and that had said yes by its own clock. A source now vouches only for what its own sources have, and asks them in turn.

## In the simulation

A fault after the quick task's pause began is no longer an excuse, unless faults last over 7.5 s in all. That rule alone caught nothing: with the credit taken out again, none of 50,000
seeds failed, as a racer has only 20 ms left to meet a fault in. With a freeze aimed there, 3 of 20,000 fail without the credit, and none of 100,000 with it.

## What is left

- A blocking call other than `time.sleep` that *ends* during a stall may have ended at any time in it. It counts as ending with the stall, or at its start if it began within 100 ms of that.
- A gap of under 100 ms may not be seen. A worker that is frozen alone looks blocked.
- An unmarked rival, and a client's own code, are charged for their stalls.
