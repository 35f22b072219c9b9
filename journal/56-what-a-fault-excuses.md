# What a fault may excuse

The [fault run's](55-independent-check.md) verdict must pass what a fault would have done to an undebugged run too. Its
first rules took any fault, on any node, as that excuse. Some fault is under way for most of a run, so they excused nearly
everything. This entry is model-made, by a model that read none of the product's source.

## Races

The figures are for the 3,751 races in 33 runs. The slow task won 13 of them.

| a lost race is excused by | excused | wrong winners caught |
|---|---|---|
| a fault of any node | 3,415 (91%) | 0 |
| a fault of the fast task's machine; or one that silences the judge's, or cuts the link between the two, in the race's 2 s | 38% of the first 3,244 | 0 |
| the same, unless the fault was over before the fast task started in good time | 1,105 (29%) | 1 |

The second rule looked finished, as it passed every record. Reading the timelines of the lost races showed one in which both
tasks had started after a freeze, and the slow one won while the fast one was paused. The third rule catches that, and it is a
real fault. On six nodes, with faults of all of them at once, that many races do meet a fault that matters.

## Other rules

| it used to pass | now |
|---|---|
| `StillWaiting`, always. The engineer gave up after two, so a breakpoint that never fired broke no rule | The engineer waits until the job ends, and `no_stop_is_missed` wants a stop or an event that says why there is none. This found the most |
| `MachineLost`, `TaskFinished` or `ConnectionError`, after any fault | The machine that the error names must have been harmed. If it names none, one of the job's machines or gateways must |
| Any `machine_lost` event, as the report of a loss | It must name the paused task's machine |
| Anything during a pause, if the job had been retried before it, or its machine or debugger had been harmed at all | Only from a fault of its own machine, or 13 s into the debugger's absence. The rule covers 84% of paused time, from 75% |
| A client's timeout, after any fault but a kill | Only after a fault on the result's way. The record now has each engineer's connections, and both ends of a cut link |
| Any error of `submit`; a healthy node's eviction; tasks, refs or sessions left on a node at the end | Each breaks a rule |

A saved job still depends on every node, as the record does not say which are voters.

## Wrong guesses

- The first narrower rule for pauses covered *less* paused time than the old one (74%), as it let a fault that had ended up to
  2 s earlier void a pause. No doctored case showed that. Summing the time that each rule covers did.
- The race put both tasks on one node. With one slot, the slow one wins there undebugged too. They now take no slot.
- The stricter rules blamed the product four times for what no promise forbids, and each got a narrow excuse. A machine
  that wakes may start an attempt that it had queued. A crashed parent's reader may start in the same half second as the
  paused one. A debugger that is cut off does not hear `cancel_waits` in time. A task that had resumed 3 ms before its
  machine froze is a running attempt, and may finish its line.
- `gateway` faults struck the node that an engineer had first connected to, which it had usually left.

## Records without a shared disk

On real machines each node appends its tasks' rows to a file of its own, and a task on each live node returns it at the end.
Sending rows to the load machine as they happen was not built: it would lose the rows of a node that is cut off, and those
show whether an evicted attempt ran on. The price is that a dead node's file must be copied, and the verdict lists those that
are missing.
