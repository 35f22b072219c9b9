# The Kestrel run after cells, labels, copies and the gate

[The manual](../docs/benchmarks.md#this-build) has the runs of c2f59661 beside 0.6.0. They came out worse than those of the build before these changes, which are kept here.

A build of 0.7.0, bdb5778c, ran [the Kestrel run](../docs/benchmarks.md#the-kestrel-run) in turn with 0.6.0 (d0c4e142), with `--seed 8203`. Both came from `pip install .`.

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
