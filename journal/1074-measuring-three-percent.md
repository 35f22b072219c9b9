# Measuring 3%

Subject: Speed and its measurement

**Problem.** Neither benchmark could show a promise of 3%.

- `overhead.py` played slices of 0.1 s, which is as long as a node takes to begin batching. Its four clusters also competed for the names of the home cores, as a claim lingers for 0.2 s. A model-made study found that all four nodes had their cores at the end of only 4% of slices, and that one binary differed from itself by 15% with the order of turns.
- `sessions.py` compared whole runs with the cold starts inside them. Its intervals were 20 to 200 points wide.

## Method

Both now play the same slices, from `benchmarks/slices.py`: a gap of 0.4 s, a ramp of 0.3 s, and 0.5 s that count.

| question | how |
|---|---|
| What do commands cost? | Sessions work at six times the pace on one warm cluster, and the sixth root is taken. The dose is the pace that they really kept. |
| What does a lasting pause cost? | A series of its own. That cost does not grow with the pace, so a root would hide it. |
| What does a session's start cost? | Workers and core-seconds, on the idle cluster, beside those of an undebugged job. |
| What does the idle debugger cost in latency? | One cluster gets 10% more load. That effect is scaled by the cost in throughput, which is easier to measure. |

The control of `overhead.py` is now a separate copy of the build, as two copies once differed by 5%.

Idle sessions stay connected in every series, so their heartbeats are in the baseline too.

## Runs

Both have only been tried small, with a development build on a busy host. So they have given no verdict on the promises yet, and their real width is not known.

`sessions.py --sessions 4 --turns 8`, on two nodes of one slot, kept a dose of 6.1. The cost in p99 was -3.3% (-9.6 to +3.5), where the undivided figure was -18% (-46 to +23). A session's first round started 6 workers for 0.44 core-seconds, and an undebugged first job 4 for 0.25.

`overhead.py` played two short rounds with one build in every series. Intervals from two rounds are so wide that scaling them overflowed, so the scaled figure is now capped.
