# Timing a cost of 3%

Subject: Speed and its measurement

## The problem

Twelve rounds of whole benchmark runs, in turn, gave intervals of about 4% either way on throughput and 20% on p99. By the square root, 1% on p99
would take 4,800 rounds. The noise had to be designed out.

| source of noise | what removes it |
|---|---|
| The host's speed drifts within seconds | All clusters are up at once, and take turns of 0.1 or 0.2 s in a shuffled order |
| p99 depends on which large jobs and bursts were drawn | Each turn replays the same seed in every cluster |
| A process is lucky in its memory layout or its neighbours | Fresh processes every round, and the interval is over rounds, never over slices |
| Too few rounds | Eight tracks of 4 cores, in step with each other |
| Saturation differs from round to round | Each round finds its own 70% |

A round takes 21 s, so 32 cores do 168 in 7.5 minutes. The intervals are now about 0.7% either way on throughput and 1% on a slice's p99. The figures are in
[the benchmarks](3100-the-manuals-figures-of-earlier-builds.md#with-no-session), from 545a640. The results below are from 068ef0c.

## Pilots, on 975fec6

| tasks, cores a track, rounds | throughput | p99 of a round | p99 of a slice | p50 |
|---|---|---|---|---|
| empty, 4, 24 | +1.3% (-0.3 to +2.9) | +4.4% (+0.3 to +8.6) | +3.9% (+1.5 to +6.4) | +4.0% (+2.1 to +6.2) |
| empty, 2, 32 | +0.5% (-1.0 to +2.0) | +1.0% (-4.0 to +6.4) | +2.6% (+0.3 to +5.0) | +3.9% (+1.7 to +6.1) |
| short, 4, 24 | -0.3% (-1.8 to +1.2) | +1.1% (-2.1 to +4.4) | +1.0% (-0.8 to +2.8) | +1.0% (-1.3 to +3.2) |

Smaller tracks were no more precise. On a host that other work shared, 7 rounds gave about 7% either way on throughput, so it needs a quiet one.

## Wrong guesses

- **That pooling the times would steady p99.** A stall of the host lands in one cluster's slice and becomes its tail, so the pooled p99 is two to three times
  as noisy as the mean over slices. It is also the one that would see a rare stall caused by the debugger, so both are reported. Both were chosen before the final run.
- **That a better experiment would prove the promise.** For empty tasks it disproved it. Throughput falls by 2.4%, and at a fixed rate queues turn that into
  5% of latency. So 3% on p99 allows about 1.4% of CPU.
- **That instructions stand for time.** They rose by 1.3%, on one node, and time by 2.4%, on four. Caches and code layout are the suspects, and were not measured.
- **That three rounds make an interval.** The bootstrap said "within 3%" of an interval that was nonsense. It now wants 16.

## What is open

On empty tasks the control differed from zero twice: by -0.8% in throughput, and +4.9% in a round's p99. Two of eight is more than chance
should give. The four clusters were always started in the same order, which may be the cause, and could then bias the costs too. With the order shuffled, at 545a640,
one of eight still did: a round's p99 on empty tasks, by -4.9%. The row that says "no" has a clean control.
