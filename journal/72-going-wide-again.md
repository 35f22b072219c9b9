# Going wide again

Subject: Scale

Forty small programs that nobody had tuned for were timed on 4 nodes of 3 slots, beside an echo of an integer at 5 µs. Options,
`put`, ref arguments, returned refs, cancelling and recursion were within a few times that. The worst gaps were a script's
classes ([69](69-script-classes.md)) and those below. The host was busy, and each figure is one run unless it has a range.

## Fixed: a copy on the way into each ring

More than half of the CPU of a 100 MB echo was page faults. Each ring's queue copied a value into a fresh buffer before it
copied it into the ring. The queue now shares it, as a network batch already did (5bb79c2). Three alternated runs, in ms:

| 100 MB of bytes | before | after |
|---|---|---|
| read by one task | 477 (255 to 1,147) | 203 (193 to 358) |
| echoed | 473 (302 to 582) | 374 (328 to 407) |
| read on all four nodes | 680 (487 to 1,110) | 511 (372 to 590) |

The ranges overlap. The medians of the same three cases with an array fell too.

## Tried and dropped

**Polling before an `await`.** Awaiting a ready ref goes through two other threads. Asking first, with a zero timeout, is three
lines. It was never committed, as it slowed the pattern that services use:

| µs an `await`, in a client | as it is | polling first |
|---|---|---|
| refs that are ready, in turn | 167 to 191 | 7 to 9 |
| `gather` over launched refs | 62 to 68 | 17 |
| many coroutines that each launch and await | 67 to 70 | **162 to 168** |
| `gather` in a task | 147 to 154 | **241 to 244** |

**Whole-program optimisation, for an idle node's memory.** The extension's code went from 18.7 to 15.4 MB, and a lone node with
one worker from 26.8 to 25.2 MiB, for about twice the build's CPU time. Half of that figure is the extension's file, which is
clean and shared by every process on the host. The aim of 20 stays missed.

## Left, and why

- **A task that gets refs one by one** pays a round trip to its node for each (40 to 75 µs), or to their owner if they came from
  elsewhere (220 to 330). One `get` of the list costs 6 to 8 a ref. Sending values ahead would cure it, but a value that has left
  its owner counts as read, so `follow` would refuse refs that nobody has read.
- **A chain of 1,000** is one round trip from the owner for each link, as only the owner starts a task whose arguments have come.
- **Marked code on Python 3.11**, with any breakpoint set, runs recursive calls 6 to 11 times slower and a plain loop 3 times.
  The tracer's lock is a quarter of the profile, and most of the rest is the interpreter's own tracing mode.
- **Memory after a burst** is not given back. A client that had 600,000 results held 452 MiB, and no less once it dropped them.
  Its nodes stayed at 7 MiB. Nodes and workers [now give it back](101-memory-on-a-tasks-path.md#giving-memory-back); a client still does not.
- **The peer benchmark's flat workload** with 64 in flight now usually ends: 4 runs of 5 on undisturbed cores, one of them with
  a p99 of 2.3 s. Its open loop is offered 50,000 tasks a second, so a pass has 20 µs, and takes 15 with 200 refs pending. Each
  pass also copies its list of pending refs, which alone takes 48 µs at 10,000. So after one stall of tens of milliseconds no
  runtime could let it catch up.
