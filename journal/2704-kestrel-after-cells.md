# The Kestrel run after cells, labels, copies and the gate

Subject: Speed and its measurement

The runs of c2f59661 beside 0.6.0, which are at the end, came out worse than those of the build before these changes.

A build of 0.7.0, bdb5778c, ran [the Kestrel run](3100-the-manuals-figures-of-earlier-builds.md#the-kestrel-run) in turn with 0.6.0 (d0c4e142), with `--seed 8203`. Both came from `pip install .`.

| each run | bdb5778c | 0.6.0 |
|---|---|---|
| checked tasks/s per core | 2,789, 2,929, 3,177, 3,178 | 2,666, 2,423, 2,470, 2,740 |
| CPU in task code | 55 to 57% | 48 to 50% |
| job p99 | 89, 84, 79, 79 | 92, 104, 100, 89 |
| `into` p99 | 32, 32, 37, 28 | 53, 63, 44, 37 |
| `follow` p99 | 27, 30, 28, 28 | 39, 40, 36, 33 |
| runs that count | 4 of 4 | 2 of 4 |

The medians give 1.19 times the rate, and the pairs 1.05 to 1.29. The aim of 25 ms for steps is missed.

## What is not known

- **Why 1.19 became 1.07 or less.** The profile was not trained again, and functions that have changed get no counts from it. With no profile the earlier build gave 1.08 to 1.15, so that could be most of it. The hosts and seeds differ too. No change was timed alone.
- **Why the first second is slow,** with a job p99 of 149 to 377 ms against 69 to 98, and the slowest breakpoints three to five times as late. The 60 sessions begin then. Suspects: a cell that still grows after the warm-up, the bound on waiting tasks holding back marked jobs on full nodes, and nodes that get warm for sessions. None was tested then. [The cause was fork servers](2800-sessions-started-fork-servers.md).

## The runs of c2f59661

A build of 0.7.0, c2f59661, ran [the Kestrel run](3100-the-manuals-figures-of-earlier-builds.md#the-kestrel-run) in turn with 0.6.0 (d0c4e142), with `--seed 7101`. Both came from `pip install .`.
Its optimiser's profile was trained on earlier sources.

| each run | c2f59661 | 0.6.0 |
|---|---|---|
| checked tasks/s per core | 2,960, 3,481, 3,725, 4,003 | 2,718, 3,295, 3,460, 3,779 |
| CPU in task code | 51 to 53% | 50% |
| job p99 | 93, 77, 74, 71 | 87, 75, 70, 64 |
| job p99 in the first second | 377, 149, 191, 207 | 98, 86, 80, 69 |
| `into` p99 | 33, 30, 28, 25 | 48, 34, 28, 30 |
| `follow` p99 | 25, 23, 24, 24 | 35, 29, 29, 28 |
| breakpoint p99 | 622, 254, 220, 281 | 116, 86, 89, 82 |
| runs that count | 4 of 4 | 4 of 4 |

The pairs give 1.06 to 1.09 times the rate. The host grew faster throughout and this build ran second, so **no gain is shown.**
Its first second and its slowest breakpoints are worse than 0.6.0's, and the aim of 25 ms for `into` is missed. [An earlier build](#the-kestrel-run-after-cells-labels-copies-and-the-gate) gave 1.19.

## Afterwards

With a new profile, [2800](2800-sessions-started-fork-servers.md) and the other changes up to 9c5e75af, [the manual](3100-the-manuals-figures-of-earlier-builds.md#a-build-of-070) has 1.21, and a first second near 0.6.0's. The profile's part was not timed alone.
