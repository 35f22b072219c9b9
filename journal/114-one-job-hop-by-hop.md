# One job, hop by hop

Subject: Speed and its measurement

**Problem.** A lone job of 17 tasks takes about 2.3 ms, and the aim is 2.0. Short Kestrel tasks have under 70% of CPU in task code, and the aim is 75%.
[87](87-where-the-time-goes.md) and [101](101-memory-on-a-tasks-path.md) left ideas for both. **None was kept, and both aims are still missed.**

All figures are from 12 cores of a 32-core AMD EPYC virtual machine, whose other cores were busy. So they are not the benchmark's 4 nodes of 4 slots on 16 cores.

## The trace

A build, never committed, wrote the time, thread and core at each turn, wake-up and task to shared memory. The job had 3 children and 9 leaves, on 3 nodes
of 4 slots, which leaves the same share of cores free as the benchmark does. Times are medians over 119 jobs, in µs from `.remote()`.

| moment | at | since the row above | threads woken on the way |
|---|---|---|---|
| the root starts | 229 | 229 | gateway, node, worker |
| the last child starts | 492 | 263 | owner, executor, worker |
| the last leaf starts | 912 | 420 | the same |
| the last leaf ends | 1,265 | 353 | |
| the last child resumes | 1,455 | 190 | executor, owner, worker |
| the root resumes | 1,635 | 180 | the same |
| the client reads the result | 1,851 | 216 | executor, gateway, client |
| the next job begins | 1,940 | 89 | caller |

That is 19 wake-ups in a row, at about 80 µs each. A node decides in 5 to 20 µs. It then spends 15 to 30 µs on each worker or socket that it
wakes, one after another, and the woken thread starts 20 to 50 µs later. A leaf of "200 µs" took either about 175 or about 340.

- **Leaves nearly always find a slot.** A node got a fifth leaf in 8 of the 119 jobs. With 4 nodes and 12 leaves it did in about 30%, and on 12 free cores those jobs were no slower.
- **They do not always find a core.** In two traces with 12 leaves on 12 free cores, two or three waited for another leaf to end. Untying the workers gained no time.
- **The doze is seldom on the path.** It needs all of a node's slots busy, and the first task to end stops it.

## What was tried

Each variant was a switch in one build. All clusters were up at once, and took turns of 0.1 to 0.3 s in a shuffled order, as in [86](86-timing-three-percent.md).
Each number is a round with fresh processes. 6b60e8d has plain turn without its switch, d8d865d adds four more, and b8c8f04 removes them.

| a lone job, p50 ms | 3 nodes of 4 slots, 9 leaves | 4 nodes of 3 slots, 12 leaves |
|---|---|---|
| as it is | 1.78, 1.87, 1.95 | 2.29, 2.72, 2.52 |
| *plain turn*: the next neighbour takes the task if it has a free slot | 1.75, 1.80, 1.89 | 2.12, 2.63, 2.49 |
| that, and a node writes to the network before its workers | 1.72, 1.77, 1.81 | 2.29, 2.71, 2.55 |
| that, with no doze | 1.76, 1.85, 1.92 | 2.19, 2.72, 2.42 |
| that, with no worker [tied to a core](77-a-worker-keeps-to-one-core.md) | 1.74, 1.78, 1.90 | 2.17, 2.75, 2.46 |
| that, and the client opens [shortcuts](99-crossings-in-a-step.md) | 1.66, 1.72, 1.80 | 2.15, 2.54, 2.31 |
| later: as it is | 1.99, 2.15, 2.19, 2.18, 2.06 | 2.69, 2.68, 2.66, 2.46, 2.37 |
| plain turn | 2.00, 2.14, 2.12, 2.19, 2.04 | 2.65, 2.81, 2.57, 2.45, 2.31 |
| that, and shortcuts | 1.89, 2.00, 2.03, 2.13, 1.99 | 2.62, 2.49, 2.56, 2.32, 2.26 |

| short Kestrel tasks at saturation, 4 nodes of 3 slots | tasks a second, % |
|---|---|
| plain turn | -2.1, -0.3, +1.4, -1.2 |
| a task with ref arguments runs at its owner, which has their values | +1.5, +3.7, -3.2, +5.0 |
| only if it has several, and no neighbour with less to do has a free slot | +1.2, +2.9, +2.0, +0.3 |
| no doze | -0.2, -1.2, -8.1, -2.6 |
| one copy fewer on each side of a ring | -2.0, +0.7, -1.9, -4.7 |
| runs of 16, twice the offers, and a bounce after 8 ms | -1.5, +2.3, -1.0, +3.5 |

## Why none was kept

- **Plain turn** gains about 2%, and lengthens the tail under load. At 20,000 tasks a second, job p99 was 15.6, 14.4, 12.6, 14.1, 14.2 and 12.6 ms against 14.5, 14.4, 12.6,
  13.0, 13.6 and 12.3. Near saturation it was worse in all five rounds.
- **Shortcuts** gain about 4%, in 15 of 16 rounds, which is short of the aim. Each client would hold up to 16 more links, and that was tried neither in a large cluster nor under faults.
- **A task that stays with its arguments** gains about 2%, and overrides `SPREAD`. In its plain form the share in task code rose by 1.0 to 2.7 points, but
  the children on another node fell from 64% to 55%, close to the half that a run needs. It would also send every reader of one `put` to one node.

A result that goes straight to its reader's node was not built. It would save the same crossing as that last trial, so it should gain no more.

## A wrong guess

The first trace had the whole job on three cores, with workers preempting their node, so we built workers that each claim a core. The host had been crowded.
With the cores free, the kernel spread twelve threads over twelve cores. With four of 16 busy, claims lengthened p99 from about 3 ms to between 6 and 9.

## What is left

Of 100,000 seeds from 714000000, 8200e08 broke a promise in 714015161 and 714015741. With plain turn on top, it did in 714015161 and 714048200, a step that failed
with `MachineLost` for a lost connection. None has been explained.

Only fewer wake-ups, or spinning, can take off much. Shortcuts remove two of the 19. A caller that reads the client's socket itself would remove one more, and was not built.
