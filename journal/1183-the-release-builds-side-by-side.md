# The faster task path against 0.5.0, as release builds

Subject: Speed and its measurement

Most changes to the task path were timed alone, without LTO or on a busy host. This is what they give together after `pip install .`.
208998b0 (0.5.0) and ce6c43d1 ran alternately, the older first, on an otherwise idle virtual machine with 32 EPYC cores and Python 3.11.7.
There were three rounds and no warm-up round. Every run is below, in order. No check failed, and no command missed.

```sh
bench="hopstep bench --steps-per-ms 6000 --closed"
taskset -c 0-15 $bench --nodes 16 --workers 1 --size short --depth 96 --duration 15
$bench --nodes 1 --workers 32 --size short --sessions 0 --depth 192 --duration 6
taskset -c 0-7 $bench --nodes 2 --workers 4 --size none --sessions 0 --duration 6
```

## The Kestrel run, with 60 sessions

| | 0.5.0 | ce6c43d1 | ratio of medians |
|---|---|---|---|
| tasks/s | 44,929; 60,487; 55,332 | 73,388; 73,811; 65,651 | 1.33 |
| tasks/s per core | 2,874; 3,874; 3,542 | 4,665; 4,685; 4,170 | 1.32 |
| CPU in task code, % | 52.3; 52.2; 52.4 | 61.5; 61.3; 61.9 | **1.18** |
| µs a task, in task code | 182; 135; 148 | 132; 131; 148 | 0.89 |
| µs a task, all else | 166; 123; 134 | 83; 83; 91 | 0.61 |
| children that changed node, % | 67.7; 66.4; 66.6 | 56.0; 56.0; 56.1 | |
| job p50, ms | 33.4; 24.7; 27.0 | 20.3; 20.2; 22.7 | 0.75 |
| job p99, ms | 84; 63; 68 | 52; 52; 60 | 0.77 |
| slowest job, ms | 155; 112; 137 | 108; 90; 168 | 0.79 |
| `into` p99, ms | 43; **51**; 24 | 23; 22; 20 | 0.51 |
| `follow` p99, ms | 30; 25; 28 | 25; 27; 25 | 0.89 |
| `next` p99, ms | 25; 17; 20 | 17; 10; 18 | 0.85 |
| `breakpoint` p99, ms | 90; 94; 78 | 92; 76; 85 | 0.95 |
| right answers | 45,185; 59,250; 55,436 | 71,595; 72,739; 64,856 | |
| right landings | 771 in each | 771 in each | |
| the run counts | yes; **no**, for `into`; yes | yes; yes; yes | |

**The gain is about 1.2 times, and not the medians' 1.32.** The machine's speed wandered: the same build took 135 to 182 µs for the same steps of task code, and 0.5.0 had the slowest spell.
The pairs give 1.62, 1.21 and 1.18. In the last two, task code ran about as fast on both sides. The share in task code hardly moves with the machine's speed, and gives 1.18.
In those two pairs, CPU outside task code fell by a third.

Fewer children change node now, so some of the gain is from fewer hops and not from cheaper ones. These runs cannot say how much.
Of the commands, only `into` has ranges that do not overlap. The slowest job of all was the new build's.

## One node of 32 slots

| | 0.5.0 | ce6c43d1 | ratio of medians |
|---|---|---|---|
| tasks/s | 46,124; 52,850; 48,036 | 86,266; 84,635; 84,496 | **1.76** |
| tasks/s per core | 3,185; 3,672; 3,328 | 3,637; 3,577; 3,476 | 1.07 |
| cores busy | 14.5; 14.4; 14.4 | 23.7; 23.7; 24.3 | 1.65 |
| CPU in task code, % | 58.8; 59.3; 59.1 | 64.5; 63.9; 65.2 | 1.09 |
| job p99, ms | 128; 104; 119 | 60; 62; 62 | 0.52 |
| right answers | 20,346; 22,989; 20,933 | 37,653; 36,797; 36,456 | |

The pairs give 1.87, 1.60 and 1.76. Most of that is from [using more cores](1100-one-node-on-many-cores.md), and eight are still idle. The rate per core is within 0.5.0's range.

## Empty tasks, on two nodes of four slots

| | 0.5.0 | ce6c43d1 | ratio of medians |
|---|---|---|---|
| tasks/s | 66,702; 73,040; 69,038 | 98,680; 97,777; 100,625 | **1.43** |
| tasks/s per core | 10,049; 11,041; 10,357 | 15,498; 15,479; 15,756 | 1.50 |
| children that changed node, % | 38.9; 39.0; 38.7 | 54.0; 54.0; 54.0 | |
| job p99, ms | 35; 31; 32 | 23; 24; 23 | 0.72 |
| right answers | 29,106; 32,405; 31,045 | 43,685; 43,121; 43,660 | |

The pairs give 1.48, 1.34 and 1.46. Here more children change node than before, so the gain is not from fewer hops.

## Limits

No run of the last two shapes counts as a Kestrel run. They have no sessions, no child can leave a lone node, and empty tasks do no work.
Three short runs give ranges, and no intervals. All were closed loops on one host, with no faults, no neighbours and no tasks of typical size.
