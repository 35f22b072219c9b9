# An order to move runs out

Subject: The marker, steps and `follow`

## The problem

A step or a resume that had raised `MachineLost` was still in a socket. If the machine woke before its eviction, it read the
order and released the task (findings 20 and 25 in [55](55-independent-check.md)). The lease did not help. It proves that the task
has not been retried, not that anyone still wants it moved. A failed step was followed by `Disarm`, which won only if the lease had
lapsed. A failed resume was followed by nothing.

To show it, I froze three of five nodes so that nobody could be evicted, gave the order, and thawed them as the error came.
Four tries each, on one host with a development build, at a load average of 50 to 65:

| order, and the silence before it | before: task ran | after | error after, in s: before | after |
|---|---|---|---|---|
| `resume`, none | 4 | 0 | 3.12 to 3.13 | 3.11 to 3.12 |
| `next`, none | 0 | 0 | 3.00 to 3.13 | 3.10 to 3.13 |
| `follow`, none | 0 | 0 | 3.00 to 3.12 | 3.06 to 3.12 |
| `resume`, 2.5 s | 4 | 0 | 0.87 to 0.88 | 1.01 to 1.15 |
| `next`, 2.5 s | 3, once with "still paused" | 0 | 0.88 | 1.00 to 1.02 |
| `follow`, 2.5 s | 0 | 0 | 0.87 to 0.88 | 1.00 to 1.25 |

With only the task's node frozen, it was evicted in all 12 tries, before and after. Behind a proxy that holds packets back, a resume and
a `next` both went through on the old code. `test_late_orders.py` keeps these cases. The simulation's new rule broke in 44 of 30,000 seeds.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Send `Disarm` after a failed resume too | It is behind the order in the same channel, so it is too late on a node with a lease. |
| Always ask the session before moving | A round trip for every step, and the answer can be stale in its turn. |
| The node notices its own stall | It cannot notice a link that delivers late. |
| The order quotes a stamp that the node sends every few hundred ms | Needs no estimate of a clock, but sends messages for as long as anything is paused. |
| **The order names a time on the node's clock** (eb42783) | Chosen. One small message rides with each pause, and one a minute after that. |

## How it works

The session adds what has passed since it heard the node's clock, and a second. The reading was old when it came, so the node
stops honouring the order before the session stops counting on it. A thousandth is taken off for drift. The node reads its clock at
the fence and not at the start of its turn, as a freeze can begin in between.

An overdue order is not refused. The node asks for a renewal, so a stall costs a round trip and never a step. `follow`, and `into` an
earlier child, move the thread only once another peer has answered, and that moment is checked against the same time.

**A time shorter than the session's patience is not enough.** That was the first idea. But the three seconds count from the start of
the silence, which can be 2.9 s before the order. And a refused connection, an eviction or a retry is reported at any time. So
it is the error that waits, until the order has run out. The `machine_lost` event does not wait. If the machine wakes and the step
lands within that second, the landing wins.

An order that the node passed to its worker in time cannot be called back. So a stop that was told to move comes back only after
its tracer has answered a question, which is behind any `Resumed`. Asking only the node was what made `machine_back` lie.

## What I got wrong

- A step from a stop that a cancelled step had already spent was overdue, got no renewal and never ended: 2 of 100,000 seeds. It now fails.
  One seed in a later million found the other order, where the thread leaves between the question and the renewal.
- At first every such error waited out the second, even when the step's own machine was well and its target long lost. The simulation
  showed it in 1 of a million seeds. Such a machine now gives the order back in one round trip (e3bf2e4).
- A renewal first lasted a second too, so no step could ever get through a round trip longer than that. It now lasts three, and a link that is
  slower still counts as silent. That delays no error for silence, as the node has just been heard.

## A cut that the session cannot see

In seed 6705213 a `follow` went from one node through a second to the client, and the last link was cut. The session reached all three.
Only the end of the channel, after 15 s, would have failed the step, and the oracle had an excuse for most such cases.

A session already urges every peer of a step at least once a second. Each now answers with the peers that have left its data unanswered
for 3 s, and the step fails if it depends on both ends. Nothing is stored, and a step that begins during the cut is covered too.
With this change on the seed's own order of events, the error came 3.6 s after the command. The excuse is gone.

I did not produce this on real processes. There, a session that reaches both ends usually means that a detour exists.

## What is left

- A node whose clock stands still, as a paused virtual machine's may, takes a late order for a timely one. Its lease has the same fault.
- A session that ends frees its tasks' retries at once, though it may have just vouched for a node with no lease. If that node is evicted
  in the same instant, its paused attempt can resume just after the retry has begun. One seed showed it, 10 ms late. It is older than this change, and [since mended](97-the-last-seeds.md).
- If the channel ends, the node resumes all of the session's tasks, as it always has.
