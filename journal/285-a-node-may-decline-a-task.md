# One unfit node failed tasks that the others could run

Subject: Scheduling, retries and cancelling

**Found by** models, testing 0.4.0 from outside, in five forms.

| the node | what happened |
|---|---|
| could start no worker | It failed each attempt at once, so it looked idle and got the retries too: 176 of 200 tasks failed. |
| was smaller than `memory=` | 38 of 40 tasks were refused beside an idle large node. |
| had no room for an argument | The error became the ref's value there, and the task's final result. |
| had no room for a function | The task waited for ever. |
| was the only one with four slots, and away for 7 s | The task was refused with `max_retries=-1`. |

**Cause.** An executor had one way to say no, a verdict of failure, and the owner remembered nothing of where a task had been.

**Fix.** A node that cannot start a task *declines* it. That costs no retry, and the owner goes on to another. A retry after a crash or a timeout prefers a node that has not failed it.
Each `Run` says how much leeway its executor has: once no other node is left it has none, and fails the attempt as before. So the error and the record of failures are still the node's own.
A value with no room counts as lost on that node, and a task that was reading it is retried elsewhere. A task waits 5 minutes for a lost node if no other fits.

| option | verdict |
|---|---|
| Publish each node's memory in its membership | It mends one form of five, and changes what is stored. |
| Have the broken node report itself full | Tasks that are pinned to it, or a cluster of one, would wait for ever. |
| Have the owner write the error once all have declined | The failure would be kept by no node, and the debugger would need a second path. |
| Wait for any lost node before a refusal | A task that no node could take would hang for minutes after any fault. It waits only for a node that has the slots, or that had accepted it. |

A worker may fail to start because of the task's own imports, so only eight nodes are tried for that reason.

**Cost.** A task that no node can take visits each once. Each task may try the unfit node first, and a full node then fetches a part of the value again.

**Left.** An owner does not know a lost node's memory. The first version waited only for a node that had accepted the task, and a model that tested it had a saved job refused after a power cut.
A task with `memory=` now waits for any node that its owner saw go. So one that fits nowhere can wait 5 minutes for its refusal, and a client that connects while the only large node is away is still refused.
Putting each node's memory in its membership would end both.

**Tests.** `tests/runtime/test_task_placement.py`.
