# Three gaps, each from one run

Subject: Checks from outside, and users' trials

## A timeout rings before the socket is read

In a fault run, a client was frozen for 4 seconds, just before a hold came for its `get`. It timed out as it woke. That looked like a fault of the hold, or of a cut that began just then.

It was neither. With no debugger, a client that was frozen while its *result* came timed out too, 4 times of 4. A process that wakes sees the time first, and its sockets only
at the event loop's next poll. The simulation delivers a frozen peer's messages before its timers, so it could not show this.

A timeout that is found over 100 ms late is now put off once, by 100 ms. The drivers of nodes and clients ask for that as a turn begins.
It was first done whenever an alarm rang, and six scenes failed: their jumps in time looked like freezes.
Polling the sockets once more in each driver would miss a client that has to connect again.

## An evicted node moved a paused attempt

Storm 1110165841 at 45462b5. A node with no lease asked for the session's word, which lasts a second, and went deaf before it came. The node was evicted 0.3 s later.
A *retry* waits for such a word to run out. But a retry's *launch* was already waiting for the key of an orphan on that node, and the eviction freed it at once.
The node then heard the word in time, and moved its copy. Now no launch is let run while an evicted node has the word.

## An attach that stops at a silent peer

An attach goes down the job's tree, so it misses the running tasks below a peer that has just died. Its sweep still finds the parentless tasks below those. One could stop
while the unmarked work above it was retried without asking, which made a copy in [two storms](220-the-second-to-come-gives-way.md#what-stays).

| option | verdict |
|---|---|
| The sweep marks all unmarked work of the job | Work that is about to be ended would stop at breakpoints, and a live task would get a false lineage. Not built. |
| A node reports tasks whose owners are quiet | An owner that has just died is not quiet yet. Not built. |
| **The session remembers where the attach stopped** | Chosen. No parentless task of the job stops until that peer reports or is evicted. |

A test of the session's engine pins each of the last two. I did not replay the storms, as a seed names a run only at one commit.

## Narrower excuses

A model-made review found four excuses of the oracle too wide. Each now has its limit:

| excuse | now only |
|---|---|
| `MachineLost` for a task that may be a leftover | if it names a machine that was harmed. With none, the product raises `TaskFinished`, which the oracle allows after a raise. |
| `MachineLost` that names an evicted machine | within 5 seconds of that task's failure |
| A timer held by a launch that waits for an orphan's key | until the launch starts |
| A timeout behind a `submit`, with no leader | while a `submit` on that node is open |

30,000 seeds and 30,000 storms broke none of them.

The review also asked that `MachineLost` never be allowed after a mere raise. With that rule, 10 of 100,000 storms failed: the step followed a ref that the raised attempt had lost.
The error is explicit and its text is true, so the excuse stays, and is counted.

## Two more, from the last checks

- **A catch was spent on a stop that was never shown.** On real processes, a parentless match was counted, and then passed for what the sweep found. Its retry ran through.
  Such a stop is now judged after the sweep, and only then counted.
- **An earlier attempt submitted a job after its backup's had paused** (storm 1510047338 at 7b037a7). A guard held only later attempts' jobs.
  It now also holds one that an earlier attempt of the same task submits, if that has not started.
