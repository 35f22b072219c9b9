# One gate before the debugger

Subject: Scale

**Problem.** With no session the debugger cost 2.7% more instructions and 20% more simulated data misses, in builds with an optimiser's profile. A model-made study found why: code that never ran was inlined into a task's path, and its locals spread the others over more cache lines.
The line tables of a release build showed 109 KB of it there. The frame of `close_request` had 5,152 bytes, against 112 with no debugger. So any fix in the agent could slow every task.

## The design

- **A hook declares its test, and the `hooks!` macro makes the only call**, which is cold and never inlined. The test is of the record's own field where the hook is given a record, and of [the census](1121-gating-hooks-on-each-record.md) where it has a ticket or a task's id.
- **One byte says whether the agent is awake**, and the tests of its state read that first. The macro wakes the agent for each call, as a hook can come back to other hooks with a record that it has just made. It sleeps when it has nothing to look at, which the simulation asserts after each turn.
- **A process has one word of flags**, for the tracer, catches, the clock, the sandbox, confinement, renamed refs and marking. The tests on a task's path are in `python/src/debug/gate.rs`.
- **Messages code their debug fields out of line.**

The traces of 1,000 seeds, 200 of each kind and 722,350 lines in all, were the same before and after the first two.

## Counts

`instructions.py`, three runs of 100 jobs, on four cores of a host with a load of 70 to 170. The builds have **no optimiser's profile**, as that was out of date. Each cost is against the build with no debugger from the same sources.
"Before" is of f40abc65, which also lacks two features that have tests on this path. The parts were built together, so only the processes tell them apart: the node has the hooks, and the workers the word.

| | instructions | of those: node, workers | data misses | of those: node, workers |
|---|---|---|---|---|
| no debugger | 60,821 | 34,002; 21,475 | 920 | 566; 238 |
| its control | +0.06% | -30; -9 | -0.5% | -15; +5 |
| before, against its own 59,126 and 838 | +3.3% | +1,219; +697 | +13.3% | +66; +41 |
| with the gate | **+2.0%** | +595; +497 | **+1.1%** | -10; +14 |
| after a session | +3.1% | +820; +684 | +4.1% | -6; +27 |
| beside a pause | +4.8% | +1,588; +617 | +7.2% | +15; +24 |

The misses of one build differ by some 3% between runs. **The aim of 3% of misses is met with no session, and missed after one and beside a pause. That of 0.7% of instructions is missed in all three. Nothing was timed.**

No frame on a task's path now grows by more than 768 bytes, but for the threads' main functions. The check found one more function inlined, 2,220 bytes in a worker's `pump`, which a new feature had just added. That was moved out of line after these counts.

## What stands in the way

These are from one pair of profiles, in instructions a task. The builds also inline the same code differently, which moves up to 140 between functions.

| what | about | why it stays |
|---|---|---|
| Copies of larger records and messages | 150 | Each has a field of the debugger's |
| The launch's digest, and the parent's box for it | 120 and 50 | See below |
| Coding one byte in each launch, offer, wait and value | 130 | See below |
| A new ref notes its attempt, for an adoption | 60 to 100 | It could share the ledger's look at the thread. Not built |
| `task::run`: two locks and a time, for an attach or a slow call | 110 | Atomics would save the locks. Not built |
| Beside a pause, each dispatch and verdict asks whether a result is watched | not counted apart | The census does not count watches |

**The digest cannot wait for a session.** The study reasoned that a missing one only makes a launch wait. But a loop that is attached midway, and then loses its machine, waits at its first repeated call and never reaches the paused one. [That bug](263-what-unmarked-work-remembers.md) is why unmarked work keeps digests.

**Unmarked messages are not yet the same bytes in both builds.** That is worth about 0.2%, and none of these was built:

| option | verdict |
|---|---|
| A trailer or a prefix for marked messages | Every message is then searched for marks as it is sent, and tested as it is read. By an estimate, that costs what the byte does. A new message that holds a value would silently lose its mark |
| Variants for marked work | It would also make the messages smaller in memory. But each place that matches `Launch` or `Run`, such as the tape, confinement and a client's admission, could silently miss the marked one. It belongs with two runtimes in one binary |
| The build with no debugger writes the byte too | That only makes the comparison look better |

`AttemptRecord` was not split, and the hooks were not folded, as the gate needed neither.

## The checks

| check | where | why there |
|---|---|---|
| A nested job gets past no hook's test, before a session or after it. Records keep their sizes | the simulation's scenes, so in CI | They are exact, and take no time |
| From the line and unwind tables: nothing of the debugger is inlined into a function that ran for each job, and no frame grows by over 1 KiB | `make instructions`, so in `make release-check` | It needs two more release builds |
| Instructions and misses, with limits that only go down | the same | A count can be off by chance |

Those builds use no profile, so that the limits do not depend on its age. The wheel has one. `#[inline(never)]` holds there too, but its counts may differ.

## Seen on the way

The main futures of a node and a client have frames of 15 to 48 KB in both builds, and are entered at each wake-up. Rust probes each page of a frame as it enters. Moving their start-up into functions of its own may save those misses. It was not tried.

## In time

`benchmarks/overhead.py --sizes empty` ran 72 rounds at cbdc7ea0, on a 32-core virtual machine that ran nothing else, with no optimiser's profile in either build. Its host kept the first 24 rounds waiting for CPU.

| measure | cost (95% interval) | after a session | control |
|---|---|---|---|
| tasks/s at saturation | +1.7% (+0.1 to +3.3) | +2.0% (+0.2 to +3.9) | +2.8% (+0.3 to +5.4) |
| p99 at 70% | +8.3% (-4.9 to +23.4) | +16.0% (+0.7 to +33.5) | +1.6% (-13.2 to +19.1) |
| p50 at 70% | +2.8% (-2.8 to +8.7) | **+10.0% (+4.5 to +15.8)** | +3.2% (-3.4 to +10.3) |

**The 3% is not shown.** The control differs from its own twin by as much as the debugger does, and the median latency after a session misses. The build before the gate was not timed in turn, so this is not the gate's gain.

The same ran at 9c5e75af, with a new profile in both builds, and after a client had come to forget its sessions.

| measure | cost (95% interval) | after a session | control |
|---|---|---|---|
| tasks/s at saturation | +2.9% (+1.1 to +4.8) | +1.8% (+0.1 to +3.5) | +2.1% (0.0 to +4.2) |
| p99 at 70% | +4.7% (-8.0 to +19.1) | +15.2% (+2.8 to +29.0) | +7.1% (-6.7 to +22.9) |
| p50 at 70% | +5.5% (-0.6 to +11.9) | +9.9% (+3.8 to +16.4) | +7.7% (+0.9 to +14.9) |

**It is still not shown.** The control has now been 2 to 3% behind its twin twice, so the method has a bias of about the size that it is meant to measure. That has to be found first.
