# A worker before the step

Subject: The marker, steps and `follow`

## The problem

On real machines `into` took 21 ms at the median with 62 nodes, and 45 with 800. Its p99 went from 53-78 to 207. `next` went only from 13 to 19.
Each of a round's seven tasks went to a random neighbour, and among 800 that one has seldom met the session. So the step paid, in a row, for a round
trip to the session, a fork and an import. The last two are about 10 ms of CPU here, and 11 to 25 there.

## Options

| option | why not, or why |
|---|---|
| A blank spare on every node | It costs memory with no session, and leaves the import and the subscription ([24](24-sessions-share-workers.md)). |
| Prepare every neighbour | Sixteen forks for each node that a session touches. |
| Run the child beside its parent | `SPREAD` would mean something else under the debugger, and a fan-out would run one task at a time. |
| Only keep to the nodes used before | A session's first `into` stays cold. In a minute's run that is one in fifteen, and so the p99. |
| Prepare only at a stop | An engineer's pauses are exponential, so one step in twenty comes within 50 ms of the command before. |
| **Keep to a few nodes, and prepare one while the parent is on its way to its stop** (e359aec) | Chosen. |

Only the last was built. An owner keeps up to eight *haunts* for each session, and one more for steps. A haunt has one of its tasks at a time, so a
fan-out is as wide as before. The one for steps gets nothing else by that rule: otherwise the sibling launched a line earlier takes the spare. A task
without `SPREAD` stays on its node, so its spare is forked there, 30 ms after the stop. A node that is cold all the same forks while it subscribes.

A child's function is unknown until it is launched, so the spare imports its parent's modules. It reads their names from the function's pickle,
and does not unpickle that, which could run any code.

## What an import can do to a job

Three cases were found on paper, and each has a rule.

- **It asks for its task**, or fails. The spare exits, and the task imports for itself in a new worker.
- **It never ends.** A task that does not need those modules ends the spare instead of waiting. Only the node can do that safely, before it makes the offer.
- **It kills the process.** A worker that dies before its first task starts used to blame that task. A spare blames none.

What is left is that a module is imported by one more process than the job needed.

## Numbers

One-slot nodes on 6 cores of a host with a load average of 35 to 95, 300 tasks a second, one run each. Times are in ms. With 5 sessions there are about 35 of
each step, so the p99 is the slowest. The processes include production's and the fork servers, which were 188 in an `--undebugged` run of the second row.

| nodes, sessions | | `into` p50, p99 | `follow` p50, p99 | steps onto a node new to the session | Python processes |
|---|---|---|---|---|---|
| 64, 5 | before | 15.2, 70 | 8.1, 37 | 42 of 62 | 271 |
| | after | 6.8, 52 | 4.6, 15 | 5 of 62 | 226 |
| 64, 5, another seed | before | 8.9, 39 | 4.8, 43 | 45 of 72 | 273 |
| | after | 5.8, 15 | 4.6, 10 | 5 of 72 | 231 |
| 16, 60 | before | 8.4, 49 | 6.4, 54 | 243 of 435 | 275 |
| | after | 8.5, 29 | 6.7, 30 | 60 of 435 | 274 |

Only the second "after" has fb1ef72, which replaces a spare that another session's task has taken. That was reasoned from the odds, and its gain was not measured.

A step into a spare costs the worker 1.3 to 1.5 ms of CPU, and into a used one 0.5 to 0.8, so the tracer was not warmed as well. With 60 sessions the p99 of reaching a
breakpoint rose from 75 to 125 ms, probably as the first spares are forked on the same six cores.

A `follow` into an argument now usually lands on the node of the `into` before it, whose worker has just come free. The value still goes by way of its owner, so
it crosses the network as often. But the benchmark's count of follows that changed node has halved.

## A wrong guess

A haunt is passed over when production has four tasks queued for each of its slots. I expected bursts to send steps to cold nodes, and tried sixteen. On 24 nodes with 1,700
tasks a second, both had exactly one step onto a new node for each session. It stays at four.

## What it does not help

A step from a script's own code, which has no task to guess from. A child that names its node, or whose placement differs from its parent's. A stop
of over a minute, by when the spare has been reaped. Each of those forks as before.
