# A busy node reuses its processes

Subject: Scale

**Problem.** On real machines a fork and its first task cost about 50 ms, as I reckon from the work that was lost, or as much as 70 short tasks. Any stall makes more parents wait, each in a new process. The forks slow the leaves, so yet more parents wait.
[The bound on waiting tasks](2642-a-bound-on-waiting-tasks.md) holds back only whole jobs, and one job can have 64 parents. The older gap of 40 ms between forks is shorter than a fork there, so it held back nothing.

## The rule

A task that is likely to wait takes the next process that comes free, and the node forks only every 250 ms for each slot. That applies only while all of these hold:

- The node is 70% busy. An idle one has the time to fork.
- A waiting task of that client has ended here within a second. So parents that all wait for one that has yet to start are held for a second at most.
- The client has four processes for each slot.

Leaves are never held, and a parent does not take the only process that they have.

## Measured in the model

The scenario is that of [2821](2821-lost-members-are-not-replaced-at-once.md#measured-in-the-model), with its changes. Figures are the worst second's job p99 in ms, for two seeds.

| | the cut's first 3 s | from 5 s on | forks in the cut's second |
|---|---|---|---|
| no rule | 1,478; 3,807 | 447; 1,079 | 141; 175 |
| [the parent waits at the head of its queue](2822-waiting-in-the-queue.patch) | 487; 529 | 396; 232 | 40; 53 |
| **the parent is deferred** | 662; 1,336 | 243; 143 | 42; 111 |

**Waiting in the queue did better at the cut,** probably as a queued task can be bounced to an idle member. But it stops the client's leaves behind it, unless they are deeper, and the waiting parents may need just those. The model's leaves are all deepest, so it cannot show that.
Deferring holds up nothing else, and the node had it already.

## What failed

- Hiding a node's queue from the keeper while it starts processes. Cells still grew to the whole cluster. That growth was the model's own fault, which counted a first task's imports as work where a real worker reports them.
- Growing a cell only while the cluster has slots to spare changed nothing here. The storm is within the nodes.

**Cost.** A client that suddenly needs many more waiting parents on a busy node gets four more a second for each slot, where it got 25 or more. Throughput at saturation was not measured.

**Test.** `crates/sim/src/scenes/intake.rs`.
