# The debugger's cost in instructions

Subject: Speed and its measurement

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

## Trying for 1%

While this went on, other work took an empty task from 57,000 instructions to 39,000, so the same overhead became a larger share.
Each row also has the other changes made up to then, so they are not strictly comparable.

| change | without | cost in each run |
|---|---|---|
| the start | 47,223 | +3.4% |
| the spec behind an `Arc` (bf8f8c3), and no context variable after a session (f0f3be3) | 41,441 | +2.9% / +3.9% |
| one codegen unit for each hot crate (4f7d651), and each case on one core | 38,143 | +2.0% / +5.6% |
| one test for "nothing here is debugged" in place of a lookup in each hook, and cold paths out of line (d9ce44a) | 38,827 | +2.0% / +1.9% / +1.7% |
| forcing `send_verdict` inline, and a short cut to production's lane; not kept | 39,504 | +2.3% / +1.7% / +2.5% / +0.8% |
| 068ef0c | 39,511 | median +1.3% of nine, from +0.5% to +3.0% |

After a session the cost is now the same as before one. **The aim of 1% is missed.** What is left, by a subtraction of the two
profiles line by line, is about 60 instructions in the client, 330 in the workers and 200 to 500 in the node. No line has more than about 70: dropping
empty `Option`s, moving messages that have one more field, the tests in the hooks, and the record of an attempt's own thread.

- **Smaller messages were the wrong guess.** Sharing the spec cut the node's extra `memcpy` from 340 to 113, and the total hardly moved.
  The lookups were the larger part.
- **Subtracting by function misleads.** The two builds inline differently, so hundreds of instructions move between names. By source line they do not.
- **The node's noise is its timers.** Two runs of one build differed by 1,050 instructions a task, nearly all in the loop, its timer wheel and its
  clock. Valgrind slows the work but not the clock. Pinning each case to a core did not cure it, and was not kept.
