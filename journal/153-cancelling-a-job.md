# Cancelling a job

Subject: Scheduling, retries and cancelling

## The problem

A hung saved job could not be stopped, and came back after every restart. `cancel(ref)` needs the ref, and goes from parent to child, so it
misses tasks whose parents have ended.

## Options

| option | verdict |
|---|---|
| Cancel the top-level task, and let that spread | Misses tasks with no parent, and a job that hops from task to task. |
| One broadcast that ends every task of the job | A child can end first, and its parent catch that and return a value, which would then be saved. |
| A new request to the control group | Needs no owner, but changes the log's format, and the tasks still have to be told. |
| **Fix the result at its owner, then broadcast** | Chosen. |

The others were not built. For a saved job the first step is the ordinary `Finish`, where the first result wins, so it is durable with no new
stored type. The asker repeats it until the store has a result, which covers an owner that dies meanwhile.

The broadcast reaches nodes at different times, and a task can move from one that has yet to hear it to one that has. So each node cancels
the job's launches for 5 s more. A node with none of the job's tasks does not know whose it is, so it remembers who asked, and checks the role
when a launch comes. Without that, an engineer's refused order would still have killed another's job.

**Limit.** A key that is used again within those 5 s has the same job id, and its children would be cancelled. That takes a retention of
under 5 s.

## The embedded cluster's saved jobs

They were lost at exit. The node could stay behind to finish them, but a killed script would then leave a process for ever, and nobody would
see the printing. So `shutdown` waits instead. It first ends the script's plain tasks, as one of them may hold the only slot.
