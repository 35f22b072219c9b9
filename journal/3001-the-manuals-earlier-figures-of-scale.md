# The manual's earlier figures of scale

Subject: Scale

The manual had these figures of builds before 0.7.0's last. [2960](2960-real-machines-with-cells.md) has the same builds on 476 machines, and [3000](3000-the-run-at-full-size.md) the last build.

Twelve machines of eight cores ran 16,000 typical tasks a second beside 60 sessions with a job p99 of 64 ms. On 32 of those, 2,016 nodes joined five voters of two cores in 13 s, with no load, and none was evicted.

On 32 one-core machines, 3f245687 passed the checker through a lost zone. It also kept all 2,342 confirmed jobs through a cut of every machine's power.

## Cells

Each client's tasks [keep to a cell](../docs/tasks.md#where-tasks-run).

A model has the real runtime on simulated machines. Give the options to `cargo run -p hopstep-sim -- traffic`, with `--row-s 1` for each second.
Messages cost no CPU there, except with *SLOW*, which stands for `--packet-us 240 --import-ms 300 --fork-ms 20 --load-ms 30 --slowdown 1.8` and is like one-core virtual machines.

| options | result |
|---|---|
| `--kestrel --nodes 800 --clients 96 --load 0.13 --seconds 10` | Every client keeps to 8 nodes, and 68% of children change node. Job p99 is 68 ms |
| `--kestrel --nodes 100 --clients 2 --load 0.034 --table-mb 100 --seconds 10` | 8 copies of each table, in about the 2 s that one node takes. Each second's job p99 is under 100 ms from 3 s on |
| `SLOW --kestrel --nodes 60 --clients 2 --load 0.135 --table-mb 100 --tunnel --deploy 16 --seconds 28` | Each second's job p99 is under 250 ms from 8 s after the first `put`, and from 7 s after the deploy. That **misses** the aim of 5 s: a core that also relays a table needs 4 s for it |
| `SLOW --kestrel --short --nodes 30 --clients 6 --load 0.16 --ramp-s 8 --cut 12 --back 21 --seconds 29` | The worst second's job p99 is 0.7 s at the cut, and 243 ms from 5 s after it and through the return. With `--seed 1` it is 1.3 s and 143 ms |
| The same with `--spot 12 --seconds 22` and no cut | 421 ms at the loss, and 160 ms from 5 s on |
| `--nodes 300 --clients 8 --services 2 --load 0.04 --import-ms 800 --deploy 15 --seconds 25` | Job p99 is 251 ms before the deploy, and 250 ms in the 5 s after it |
| `--nodes 800 --clients 1 --load 0.0001 --batch 1 --batch-s 4 --seconds 5` | One launcher fills half of the slots in its first second, and all in the next |

A cell has fewer nodes for a wide job. In the model, twelve leaves of 40 ms take 88 ms on an idle cluster, as they need two turns of eight nodes.

## A lost zone

This is from one busy host, with a development build on four cores. Each of three zones is a network namespace with no added delay. The zone that has the leader and the client's gateway
is cut off for 15 or 20 s, under 40 to 80 jobs a second. A quarter of the jobs are saved. No job failed or was wrong.

| nodes | slowest `submit` | slowest plain job | slowest job that was due 5 s or more into the cut | from the cut's end until the votes are spread again |
|---|---|---|---|---|
| 18, twice | 2.8 s, 3.0 s | 1.2 s, 1.3 s | 156 ms, 21 ms | 0.5 s, 0.6 s |
| 75 | 3.0 s | 1.6 s | 17 ms | 2.1 s |

The zone's nodes restart as it comes back, and a job that met them then took up to 0.8 s. `python benchmarks/zone_cut.py --nodes 75 --jobs-per-s 40 --cut-s 20` repeats the last row.

## The voters

These are single runs on one busy host, with a development build. Five voters share one core. The other nodes have their real links to them and run no tasks, and share three cores, which 2,000 fill.

| nodes that start at once | all join in | the leader's CPU | live nodes evicted | a node that freezes meanwhile is evicted after |
|---|---|---|---|---|
| 1,000 | 12 s | 3.2 s | 0 | 3.0 s |
| 2,000 | 50 s | 11.6 s | 0 | 2.7 s |

`STORM=2000 cargo test -p hopstep-control --lib -- --ignored --nocapture a_storm` repeats it. [An earlier run](2840-a-joiner-waits-in-one-line.md#figures) of 2,000 took 36 s, and evicted 21.
When the voters shared their core with 60 busy loops, none of 250 real nodes was evicted, but not all had joined after 70 s.

At rest, 2,000 nodes take 11 to 13% of a core on each voter here. Between real one-core machines, 476 took 26 to 40%, which by proportion is 65% or more at 2,000.
**So from about 1,000 nodes, give at least two cores to any node that may become a voter.** [5,000 would need](1042-voters-at-two-thousand-nodes.md#on-paper) more threads for heartbeats.
