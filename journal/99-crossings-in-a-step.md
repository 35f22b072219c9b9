# The crossings in a step

Subject: The marker, steps and `follow`

## The problem

Between real machines a crossing takes about 1.2 ms, and each can meet a busy core. On 62 of them an expression took 5 ms and a `next`
13; on 800, 7 and 19. So a step's time is mostly its crossings in a row. These are counted from the code, up to the landing's locals, for
a stop two or three tasks deep on nodes that already have the session's breakpoints.

| | before | before, over 64 nodes | now |
|---|---|---|---|
| an expression | 4 | 6 | 2 |
| `next` | 10 or 11 | 14 to 16 | 4 |
| `into` | 12 | 17 | 7 |
| `follow` to a `get` | 13 | 17 | 7 |
| `follow` to an argument | 17 | 22 | 10 |

A `next` woke 19 threads in a row, and now wakes 13. Two things made up the difference: the gateway, and the probe.

## The probe

A stop waited until a probe had followed its hold through every ancestor and come back ([03](03-holds.md)). For a `next` that was
needless: the timers above had been stopped a moment before, and were let go for a fraction of a millisecond.

| option | verdict |
|---|---|
| The last ancestor tells the session | Saves one crossing, and the session would have to join two messages in any order. Not built. |
| The owner vouches for a child that `into` has picked | Saves two more on `into`, less the worker's start. But the stop could be shown before the owner had the child's own hold. Not built. |
| **Keep the hold up, and probe only what is news** (49661f3) | Chosen. |

An owner is not told of a gap in the first 30 ms of a step. Each attempt remembers whether what it last reported has passed: a probe was
answered, or 250 ms have gone by, which is as long as a stop would wait. A probe ends at the first such attempt. For a `next` that is the
stop's own. A task that is to stop at its entry reports that and probes as it arrives, while its worker gets ready, and so does one with a
followed argument, while it claims that.

Only the report is held up. The attempt's own timeout and lag go by its real pace, and the next report corrects the owner's count, so races
are decided as before. The price is that a step can add 30 ms to a timeout above it.

## The gateway

| option | verdict |
|---|---|
| The gateway dials the stop's node (b9fdefc) | Six crossings a round trip become four, and only over 64 nodes. Replaced. |
| The session moves to the stop's node | Each move tells every peer and fetches the membership, and a step involves two nodes. Not built. |
| **The session dials the node itself** (99e7177) | Chosen. Two crossings at any size. |

I had first ruled the last one out, as a second route seemed to need its own failure detection. It needs none if it carries only data.
Pings still go by the gateway and say how far their sender has got, so they show what a shortcut has lost, and the channel sends that again.
Suspicion, moves and the directory are unchanged, and a laptop that reaches only its gateway works as it did.

A handshake is six crossings, so a link that is dialled for a landing is too late for it. It is dialled when the node subscribes, which
[98](98-a-worker-before-the-step.md) has happen during the stop before. A session keeps at most 16.

## Measured

Local nodes, each behind a proxy that delayed every link by 2.5 ms, so a crossing took about 3.1 ms. `hopstep bench` ran 12 sessions and almost no
production, once for each row, on a host with a load average of 60 to 70. Each cell is the median, then the slowest of 18 to 58 commands, in ms.
The last row of each table also has the workers that are made ready ahead, which affect `into` and `follow` but not the other two.

| 12 nodes | expression | `next` | `into` | `follow` |
|---|---|---|---|---|
| before | 12.1, 15 | 31.7, 41 | 44.2, 69 | 41.9, 69 |
| fewer probes | 12.6, 18 | 25.4, 39 | 41.1, 61 | 37.4, 66 |
| and the session's own links | 6.7, 9 | 13.5, 25 | 24.2, 51 | 24.2, 43 |

| 66 nodes | expression | `next` | `into` | `follow` |
|---|---|---|---|---|
| before | 17.7, 31 | 37.8, 69 | 66.4, 95 | 54.3, 135 |
| fewer probes, and the gateway's link | 12.7, 15 | 25.9, 52 | 50.0, 79 | 46.4, 138 |
| fewer probes, and the session's own links | 6.7, 19 | 13.8, 24 | 25.0, 57 | 31.2, 45 |

Probing during the claim came last. In three pairs it took the median `follow` to an argument from 36.8, 39.7 and 39.6 ms to 32.2, 33.0 and 34.3.
With both kinds of `follow` mixed, it did not show (35.7 and 30.8 against 30.2 and 31.7).

With no delay, 4 nodes of 2 slots were saturated with short tasks beside 30 sessions, on 8 cores that other work also used. Two runs each:

| median, then slowest, ms | `next` | `into` | `follow` | tasks a second |
|---|---|---|---|---|
| before | 8.6, 19; 9.4, 21 | 14.5, 44; 15.6, 57 | 13.9, 56; 14.2, 29 | 19,436; 18,055 |
| after | 4.9, 17; 5.3, 24 | 14.6, 39; 13.1, 44 | 11.8, 33; 10.4, 26 | 17,003; 17,966 |
| after, and nodes never doze | 6.0, 19; 4.6, 11 | 12.9, 48; 10.7, 27 | 11.9, 35; 10.9, 37 | 18,246; 20,498 |

So on one host `next` gained, and `into` hardly did: its threads wait for cores, not for the network. A p99 of 10 ms was not shown. The node's
500 µs doze stays, as switching it off moved the steps by no more than the noise, for the second time ([33](33-the-first-second.md)). That it
seemed to cost throughput here deserves a quiet machine.

The simulation broke 3 of a million seeds and 5 of 140,000 storms before the change to probes, and 3 and 4 after. It has no links, so only
tests on real sockets and processes cover the shortcuts.

## What stays

- **Locals are a round trip.** The session could ask while the stop is being confirmed, and let `stop.locals()` take that answer. But a machine
  that dies between the step's return and the call must raise `MachineLost`, and only a question that leaves after the call can tell.
- **`follow` arms before its thread moves**, so that a refusal leaves the stop usable. The session could send to the arbiter itself and save
  one crossing, for a second way to arm.
- **A reader claims.** Sending the token with the task would pick the first task to be sent, which need not be the first to read.
