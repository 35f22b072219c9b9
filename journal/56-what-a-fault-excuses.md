# What a fault may excuse

Subject: Checks from outside, and users' trials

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

## The same in the simulation

[A review](82-third-review.md#the-oracle) found that several of the simulation's rules were off after any fault, anywhere in a run. Its oracle now records what each fault
harmed and when, and which peers owned or ran each task. A rule asks only about the peers that its own case depends on. This part is model-made too, by a model that wrote none of the product.

| rule | was excused by | is excused by |
|---|---|---|
| A task runs once | any fault | harm to a host of it or of an ancestor, or to what an ancestor with a timeout needs |
| A short timeout fires | any fault since 24 s before it, or any pause of its task, ever | nothing: it counts anew from the last pause or harm that held it |
| A loss, or a step's error, has a cause | any fault | harm to the machine that it names, or to the session, within 5 s |
| A paused task is never ended | any channel that its node ever lost, once the stop was reported lost | its eviction, or the loss of its session in this pause |
| A ref has one value | any fault and any pause, below a repeated launch | a pause below that launch, which has refs in its arguments, and harm above it |
| No breakpoint is passed | anything but a `get` by the parent at every level | that no answer rests on the run, by what was really read or waited for, and that an attempt above it can have been replaced |
| Marked work is traced | its first second, and any channel that its session lost | a channel between the session and a host in its line |

Each run prints how many cases were judged and how many excused. These are the shares that were excused, on the product at d158a14, with the rules of d158a14 and of 7359a05:

| cases | 20,000 seeds | 20,000 storms |
|---|---|---|
| tasks whose runs are counted | 59% to 31% | 75% to 54% |
| short timeouts | 38% to 6% | 48% to 5% |
| reads | 1.2% to 0.1% | 9.5% to 1.0% |
| races over a paused task | 4.8% to 1.2% | 6.9% to 2.1% |
| waits that outlast a long timeout | 2.7% to 2.3% | 4.3% to 4.9% |
| reports of a loss | all to none | all to none |

The rise is a new excuse: nothing in a job need finish while its client is silent or dead.

Five faults were planted, one at a time, each in 20,000 seeds. The first four are in the models around the product, and the last is in the session.

| planted | seeds that caught it before | after |
|---|---|---|
| Holds are dropped while there is no leader | 14 | 18 |
| After any fault, timeouts are 2 s late | 120 | 1,156 |
| A healthy node is reported silent along with a dead one | 0 | 402 |
| After any fault, one marked task starts untraced | 266 | 1,402 |
| One run's breakpoints are passed | 683 | 1,273 |

The old rules passed all 40,000 of those seeds with nothing planted. The new ones broke in 52. One was a wrong check, and those that were read showed three real faults. The first two are mended:

- **One reset of a channel ended a paused task** that had been adopted before, and reported its healthy machine lost. That was about one storm in 400.
- **A node that lost its session ended it on other nodes too**, for work of any owner. That work passed its breakpoints, and no event named it.
- **A run that had been let past a breakpoint, as work in vain, was adopted later.**

Wrong guesses:

- A `put`, or a value that is equal in every run, does not say which run made it. Taking the only run that had ended *so far* blamed replaced work.
- A task runs twice with none of its own machines harmed, if an ancestor times out on another child.
- Timers are held for more than pauses: by a dead session's last word, and by a cancel that waits for a step.

The two largest excuses that stay are coarse in time. Harm to a host at any moment excuses a second run of its task, and a lost channel excuses untraced work in that line for good.

## A second narrowing of the fault run

| it used to pass | now |
|---|---|
| Anything from the moment that a paused task's machine was harmed | The paused attempt never moves. A copy or a timeout needs a kill, 3 s of silence or an eviction |
| A restart in a pause, after any fault of the job or its debugger | Only within 5 s of a fault of a gateway, or of that task's or an ancestor's machine |
| "Machine is lost", after a crash of its workers or a short freeze of the debugger | Neither is a cause |
| `StillWaiting`, after any earlier fault of the job | Only a fault during the call. A stop that never comes has its own rule |
| `ConnectionError` from `submit`, during any fault | Only with half the nodes out |

Each has a doctored record. Four runs of 17 episodes with 12 engineers, two with `--crashes` and two with `--leader --resets`, pass the old rules and the new.
In their 6,321 s of pauses, the paused attempt is now judged for 99.9% of the time, from 82%, and copies for 83%, from 82%. A restart of the top task would be excused
in 69% of long pauses, from 79%. The first form of that rule excused 88%, as it reached back to before the session. Again only counting showed it.
