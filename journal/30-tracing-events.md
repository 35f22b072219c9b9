# Getting events from CPython without slowing the code

Subject: The tracer and breakpoints

Marked work must run at nearly its usual speed, or its timeouts and its races change. Figures are thread CPU time of a
traced task over an untraced one, as **tight loop / recursive fib**, best of 125 runs of each, alternated, on a shared
AMD EPYC virtual machine. The breakpoint's line never runs. They were taken with the tracer alone, under a stub host.
Medians of 7 pairs were useless on that machine: they ranged from 0.66 to 1.9 for code that runs at full speed.

## Python 3.12 and later: events for all code, or for some

| option | 3.12 | 3.13 | 3.14 | `next`, median |
|---|---|---|---|---|
| Line events for all code, each place switched off on its first event (4e27f91) | 0.99 / 1.30 | 1.01 / 1.31 | 1.00 / 1.28 | 0.12 ms |
| **Start events for all code, line events only for code with a breakpoint** (98eb269) | 0.98 / 0.99 | 1.00 / 0.98 | 0.99 / 0.97 | 0.35 ms |

The first is simpler: a frame that is already running needs no search. The guess was that `DISABLE` would make it free.
It did not for fib, whose conditional expression jumps within one line. Our reading is that CPython instruments such a jump's target
but never calls back for it, so it is never switched off. The second needs a walk over the running frames on each edit,
and resume events for suspended generators. It turns everything on only while a thread steps, which is why a step costs
0.2 ms more. That is nothing beside a round trip.

## Python 3.11

There is only the trace function, and only the private `_PyEval_SetTrace` reaches a running thread. It is installed
on a thread only while its session has a breakpoint or the thread has a step.

| version of the callback | loop / fib |
|---|---|
| Attaches through PyO3, and tells a yield from a return, on every event | 5.4 / 11.4 (one run) |
| **One look at the shared state first; the rest only if the event matters** | 4.0 / 6.1 |

The number matters because slowed timers run at an eighth of their speed, and 11 is more than 8.

A condition on the hot line of that loop costs 1 to 2 µs a pass, 13 to 47 times the loop over all runs and versions.
No fixed factor suits both cases. So while conditions are most of a thread's cost, its timers are stopped for seven
windows of 40 ms out of eight, and slowed in the eighth. An endless loop still times out in the end.

## What the two differ in

- 3.11 reports a backward jump within a line as a new line, and 3.12 does not. The 3.11 side keeps each frame's last
  line and drops those. A breakpoint on `for x in xs: total += x` stops once on every version.
- 3.11 gives comprehensions frames of their own. They are shown as part of their function on every version, with their
  variables merged, so a `follow` into `[get(r) for r in refs]` lands in the reader and not in `<listcomp>`.
- Python's first instruction for `refs = [` followed by launches on later lines comes *after* those launches. A
  breakpoint there, placed as pdb places it, would be too late for `into`. It is placed on the statement's first
  instruction instead, whichever line that has, and fires once.
