# The fine rules of the benchmark

Subject: Speed and its measurement

[The manual](../docs/benchmarks.md) has what most runs of `hopstep bench` need. This is the whole account of its traffic, its report and its options, as of 0.7.0.

## The run

| part | what it is |
|---|---|
| A job | `price_route` launches 1 to 8 `price_leg`s. Each launches `look_up_tolls`, 1 to 64 `quote`s, and `pick_carrier`, which takes the quotes as arguments. The other results are read by `get`. Both fan-outs follow power laws, for 17 tasks a job. |
| Data | Lanes are Zipf-distributed. Each result holds a document of 0.2 to 10 KB (log-uniform), which its reader verifies. |
| Work | Every task runs a simulation in pure Python, calibrated on the generator's machine. Lengths are log-normal. `--size typical`: median 1 ms, at most 20 ms. `short`: a tenth of that. `none`: no work. |
| The check | A price carries a checksum of the order's number and of every task's simulation. The generator compares price and checksum with a closed form. |
| Arrivals | Open loop (`--rate`, or `--load` as a share of saturation): Poisson, each job timed from when it was due. Closed loop (`--closed`): `--depth` jobs in flight. Each generator draws 2,048 orders from `--seed`, and reuses them under new numbers. |
| Entry | `--entry remote` or `saved`. |
| Engineers | Each of `--sessions` repeats: set a breakpoint in `price_leg` and run to it, `into` a child, `follow` its result, then `next` or an expression. Commands come once a second on average. Half of the rounds land on a `get`, half on an argument. A `follow` into an argument usually lands on the node of the `into` before it. In 0.3.0's runs, 58 to 76% of all follows changed node. The engineers' jobs do no work. |
| Landings | Task id, job id, node and attempt are compared with what the task itself put in its result; function, line and locals with the source. |

## What it reports

| figure | meaning |
|---|---|
| checked tasks/s per core | Tasks of right production jobs that ended in the measured time, over the CPU seconds of nodes, workers, generators and sessions. A task pinned to each node reads its process tree's CPU time at both ends. Idle time is not charged. |
| job p99 | Over the jobs that were due in the measured time. `p99 by sec` splits it by the second in which they were due. In a closed loop it includes the queue that the loop makes. |
| CPU in task code | Thread CPU time inside the simulations, over all CPU. The rest of a task's body counts against the runtime. |
| children on another node | Each task compares its node with its parent's. |
| command times | From the command until the landing's locals are in hand. Sessions start cold, inside the measured time. A command that fails is a miss, timed as at least 5 s. `first_steps` and `later_steps` split `into` and `follow` by whether the session had stopped on that node before. |
| reach | For each generator, the nodes that ran its tasks, against those that the CPU time in its busiest second's task code would fill. The aim is four times that, or eight. |
| copies | The values of 256 KiB or more that nodes were sent, and how many of those a node had been sent before. The aim is no repeat. |
| processes | The workers that nodes started, and how many from half a second before the first outage or restart. These three counts are `footprint` in JSON. They include the warm-up, and come from `hopstep top`, which shard 0 runs at both ends, before that event, and every 40 s. |
| one host, or real machines | From the host names and boot ids that the nodes report. |

A run **counts** if every check passed, job p99 is under 100 ms, sessions stepped with a p99 of at most 50 ms for
each of `into`, `follow` and `next`, at least half of the children changed node, the tasks did work, and every node's
CPU was measured. The report lists the rules that it missed. Quantiles are rounded up, by at most 0.2%.

## Neighbours

`--beside` adds what a shared cluster has, and may be repeated. Without it the traffic is as in 0.3.0. With it, all CPU is still charged to
production, so compare job and step times, and not the rate per core.

| `--beside` | what is added |
|---|---|
| `batch` | Another client keeps 3,000 tasks waiting, or 100 for each slot if that is more. Each sleeps for 50 ms. The report has its rate and its share of the slots. |
| `checkouts` | Each engineer has a process and a version of the pricing tasks of their own, which imports pandas. |
| `table` | Each generator puts a 100 MB numpy table. Every quote takes it as an argument and reads its price there. Not with saved jobs. |

`--cold-steps` pins each engineer's child and reader to nodes that their session has not stopped on. When fewer than three such nodes are left,
the engineer starts a new session. To keep engineers off the cluster's cores, start the cluster with `hopstep up` under another `taskset`.

## Faults

| option | what happens |
|---|---|
| `--pause SECONDS` | One quote stays paused while it, its callers and every `get` on the way have 2 s timeouts. It must end right, having run once, so a `--fault` that strikes its own node fails the run. The run lasts at least that long. |
| `--fault attach@5` | Five seconds in, a session attaches to a running saved job and stops it. |
| `--fault kill@5`, `--fault freeze:n2@5`, `--fault slow@5` | A node and its workers get SIGKILL or SIGSTOP, or are stopped for 90 ms of each 100, and are back 6 s later. Without a name, the seed picks one. Faults with the same time strike together; others wait for the last outage to end. Only on a cluster that the benchmark started. |
| `--zones 3 --fault freeze:z1@5` | The nodes are in three zones, and every node of one is struck. The traffic is the same as without zones. |
| `--deploy 5` | From second 5, and within 10 s, each generator stops launching and ends. A new client takes over its traffic, with new code, and a new table beside `table`. Jobs that are due while it connects wait for that. Engineers and the batch do not restart. |
| `--spot 5` | Half of the local nodes have no vote. At second 5 a fifth of those get SIGSTOP for good, and new nodes start in their place. This and `--deploy` report the worst second's job p99 from 5 s after the last change. |
| `--outside-faults` | Something else harms the nodes. In any outage, jobs that had a retry are also timed apart from the rest. |

During an outage `MachineLost` and `TaskFinished` are misses that do not fail the run. A landing in a job that was then retried is reported
as unchecked if the retry replaced that task. Every answer must still be right.

## Several machines

Give each of N shards the same options, its own index, and a start time far enough ahead for all to connect. Rates,
depths and sessions are totals, which the shards divide. Clocks need to agree only as closely as the shards should
start. Each shard runs `--generators` processes and samples its share of the nodes.

```sh
hopstep bench --cluster cluster.json --size short --rate 800000 --duration 60 --steps-per-ms 6000 \
    --generators 1 --shard 3/40 --start-at 1800000000 --json > 3.json
hopstep bench --merge *.json
```

`--steps-per-ms` makes all shards do the same work. Take it from `steps_per_ms` in the JSON of a run on an idle machine.
