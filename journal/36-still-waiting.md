# `StillWaiting` asks before it vouches

Subject: The marker, steps and `follow`

## The problem

`StillWaiting` promises that every machine that the step depends on answers. A machine is only suspected after 3 seconds
of silence, and a caller may pass a shorter timeout. A machine can also freeze just before a longer one ends.

## Options

1. **Raise at the timeout,** trusting whoever is not yet suspected. Commit `c0d2308`.
2. **Trust machines that were heard from lately.** Any window still has a freeze inside it, and it must be wider than the
   probe interval plus a loaded machine's delay. Not built.
3. **Probe at the timeout,** and raise only when every dependency has answered. One that does not is suspected in due
   course, and the step ends in `MachineLost`. The probe is a listing of a job that cannot exist, so it needs no new
   message, and as channels are ordered it doubles as a barrier.

Measured on five nodes on one host (development build, load average about 40 on 32 cores). The child's node is frozen
just before `into`; two runs each:

| timeout | 1: at the timeout | 3: probe first |
|---|---|---|
| 0.5 s | `StillWaiting` at 0.50 s (wrong) | `MachineLost` at 2.8 s |
| 2 s | `StillWaiting` at 2.00 s (wrong) | `MachineLost` at 2.9 s |
| 5 s | `MachineLost` at 2.9 to 3.1 s | `MachineLost` at 2.8 to 2.9 s |
| lateness when all answer, median and worst of 41 | 1.7 and 2.2 ms | 2.5 and 5.6 ms |

I chose 3. It costs about a millisecond, and a call can outlast its timeout by 3 seconds when a machine has just gone
silent. `timeout=0` skips the probe, as it must not block. `backtrace()` probes too: its frames are already here, but any
use of a stop on a lost machine has to say so.

## How soon a loss is reported

The same host at a load average of about 80, three runs each, with the session and client connected through n0:

| | killed | frozen |
|---|---|---|
| a paused task's node, until `machine_lost` | 0.19 to 0.21 s | 2.93 to 3.05 s |
| the same, when that node is n0 | 0.31 to 0.33 s | 2.94 to 2.99 s |
| n0 alone, until an `into` elsewhere lands | 0.35 to 0.38 s | 1.36 to 1.39 s |

I expected the second row to be the sum of moving to another node and suspecting the old one, and so near the limit.
The two run side by side.
