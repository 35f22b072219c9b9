# Where a task's code lies

Subject: Speed and its measurement

**Problem.** On empty tasks the build with the debugger was 2.4% slower than the one without, with only 1.3% more instructions
([86](86-timing-three-percent.md)). And an idle node held 27 MiB, half of it pages of the extension's file.

**What pointed at layout.** An empty task takes about 33 µs of CPU and 40,000 instructions in user space, so 2.4% is 0.8 µs, which
500 to 700 more instructions cannot explain. The host has no hardware counters. So we took the addresses that Callgrind saw
(`--dump-instr=yes`, the program of `make instructions`), and counted the 4 KiB pages of the extension that run about once a job or more.
A node runs 150 KB of code, which would fit in 38 pages. It was spread over 226, in a text section of 15 MB.

## Options

Pages are given as without the debugger / with it. Memory is the PSS of an embedded node with one worker, beside its client, with the debugger.

| layout | pages in a worker | pages in the node | MiB |
|---|---|---|---|
| the linker's own | 86 / 102 | 202 / 226 | 25.5 |
| listed functions first, by name; generic ones in groups of their own | 50 / 59 | 144 / 162 | 21.5 |
| **listed functions first, by crate and name** (the list a few commits old) | 46 / 57 | 130 / 152 | 22.2, and 21.8 with a fresh list |
| that, with `#[cold]` on the tracer's hooks and on serde for the debugger's fields | 44 / 52 | 138 / 155 | not taken |

`make layout` runs both builds under Callgrind with no session, and writes the functions that ran to `crates/python/layout.txt`, in three tiers: a
worker's path, a node's or client's path, and start-up. `build.rs` turns that into a linker script for release builds on Linux. It
links with lld and with GNU ld, and is skipped if the user has chosen a linker. We chose it because it changes no instruction: a stale list only
leaves a function where it was. Run it before a release. It needs one object file a crate or more, so fat LTO would defeat it.

The last row was not kept. It took a worker's hot cache lines from 1,115 to 1,064, but its extra instructions rose from 325 to 390, and we did not time it.

## Time

The method of `make overhead`, on empty tasks, with four builds side by side: the same object files, linked with and without the script. 96 rounds on
32 cores of an AMD EPYC virtual machine, whose host was busy for the first 64. Positive is worse. The intervals are 95%.

| comparison | tasks/s at saturation | p50 at 70% | p99 of a slice | p99 of a round |
|---|---|---|---|---|
| the layout, with the debugger | -2.4% (-3.5 to -1.4) | -4.1% (-5.4 to -2.8) | -3.9% (-5.5 to -2.3) | -4.5% (-12.1 to +3.7) |
| the layout, without it | -0.9% (-2.1 to +0.3) | -4.2% (-5.3 to -3.0) | -3.2% (-4.7 to -1.7) | +3.6% (-4.2 to +12.1) |
| the debugger's cost, before | +3.7% (+2.5 to +5.0) | +4.5% (+3.2 to +5.8) | +3.6% (+2.0 to +5.2) | +5.9% (-1.7 to +14.1) |
| the debugger's cost, after | +2.1% (+1.0 to +3.3) | +4.6% (+3.4 to +5.8) | +2.9% (+1.2 to +4.6) | -2.4% (-10.2 to +6.0) |

So the shipped build is faster, but the plain one gains too. **The cost on empty tasks is still not shown to be within 3%**, and p50 is outside it.

## Wrong guesses

- **That layout was the whole gap.** It may be some of the gap in throughput. It is none of the gap in p50.
- **That the hot types had grown.** `Message`, `ToWorker`, `Reply` and `Spec` have one size in both builds. `FromWorker`, `Run`, `Offer`, `Attempt` and
  `Request` are 8 bytes larger, `Object` and `Resolved` 16, and `Owned` 24.
- **That cold crates should be built for size.** Once they lie apart, their code is not touched. We did not try it.
- **That a name picks out a function.** The copies of a generic function differ only in a hash, which is not stable. By name alone, 64 generic
  functions on the node's path brought 1.5 MB with them.
- **That the section's name is free.** Valgrind saw no function in `.text.used`.

## What is open

Instructions are 1.8% to 3.6% above the plain build's, in single runs on a busy host. Much of that is inlining: a function such as `act_on_verdict` or
`send_verdict` is inlined in the plain build and not in the other. Profile-guided optimisation might even that out, and would split
the large hot functions too, but it needs a profile for each compiler version. The idle node misses the aim of 20 MiB.

The timing of stalls added nothing that shows. In one run each on a busy host, an empty task took 41,326 instructions at 0a84c82 and 40,957 at 7db76b5,
against 39,758 and 39,408 without the debugger: 3.9% more both times. The workers' part, which varies least, was 263 and 243 more.
