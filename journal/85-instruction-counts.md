# The debugger's cost in instructions

**Problem.** With no session, the debugger should cost under 1%, and must cost under 3%. Timings on a shared host
cannot resolve that, and this one has no hardware counters.

**Method** (`make instructions`). A client, its embedded node with one slot, and the workers run under Callgrind. A job
is a tree of 13 empty tasks, and jobs run one at a time. After 200 jobs the counters are zeroed, and after 500 more they
are read, both through `vgdb`. So start-up is left out, and no process has to exit cleanly. In the third case, a session
has first stopped a task, taken `next` and `into`, and detached. The three cases run side by side, three times.

User-space instructions for each task, as medians. x86-64, CPython 3.11, Valgrind 3.27, load average 50 to 100 on 32 cores.

| code | build | client | node | workers | total | cost in each run |
|---|---|---|---|---|---|---|
| before | plain | 3,911 | 22,092 | 30,958 | 56,961 | |
| | debugger | 3,983 | 23,323 | 31,407 | 58,725 | +3.2% / +3.0% / +3.1% |
| | after a session | 4,191 | 23,300 | 31,391 | 58,876 | +3.1% / +3.2% / +3.5% |
| with 4d1210a | plain | 3,877 | 22,103 | 30,964 | 56,945 | |
| | debugger | 3,964 | 22,883 | 31,385 | 58,204 | +2.2% / +2.2% / +2.6% |
| | after a session | 4,117 | 22,980 | 31,373 | 58,492 | +2.5% / +2.7% / +2.9% |

An earlier three runs of the second pair of builds gave +1.8% / +2.4% / +2.7%, and +2.4% / +2.5% / +2.7% after a session.
**So by this measure it is within 3%, and misses 1%.** The kernel's share and traffic between nodes are not counted.

## Where it goes

We subtracted the two builds' profiles, function by function and caller by caller. No function of the agent is among the
large differences, though inlined hooks count under their callers.

| cause | instructions a task | |
|---|---|---|
| A `get` collected its values with room for arbiters, and then shrank the list: a `realloc` that the plain build, whose two types have one size, never made | about 440 | Fixed in 4d1210a. |
| More calls of `memcpy`, 7.5 a task. Probably the marker's field takes messages past the size that is moved inline | 540 | Left: it needs smaller messages. |
| The rest, spread thinly. Some is the compiler's choice: `has_room` is the same code in both builds, and is inlined less in one | about 700 | Left. |
| After a session, the client looks up the `marking()` context variable in each call | 170 | Left: 2,200 a job, in that process only. |

One codegen unit, tried before the fix, gave +2.5% / +2.8% / +3.3%, so it does not remove the difference. It did take 1,400
instructions from the workers of both builds. It is not adopted, as we did not time it.

## Wrong guesses

- **That counts have no noise.** The workers' counts repeat to about 0.2%. The node's do not: in one run, it rose by 10% in both
  builds at once, probably because timers and batch sizes follow the clock. Hence each cost is taken against the plain
  build that ran beside it, and is good to about half a point.
- **That `pidfd_open` was the only obstacle.** Valgrind 3.19 does lack it. Under 3.27 the node crashed instead: rustix
  asked the kernel for the vDSO's address, and Valgrind had unmapped it. Its `use-libc-auxv` feature cured that (2d98404).
