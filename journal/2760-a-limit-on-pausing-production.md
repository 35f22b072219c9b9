# A limit on pausing production

Subject: Attach, catch and a session's life

## The problem

In a model-made trial on a pricing service, two customers timed out while an engineer read a caught call. Nothing bounded a pause but the session's end, which takes 15 to 20 seconds of silence and never comes for an engineer who is only at lunch.

## Who counts

The limit must hold while the debugger is frozen, so a timer in the session would not do. The task's node counts the time for which any task of the job is paused there.

A caller waits for the sum over machines, and `into` moves the pause to another. Each node tells the session its total as it begins and ceases to count, and the session passes the highest on. That takes no clock in the session.
With the session frozen, a node knows only its own part. But then no step moves the pause, and the first node to run out ends them all.

## How a catch's limit gets to the nodes

| option | why not |
|---|---|
| In the marker | A `follow` lands in an ancestor, which has the passive marker of the attach. The attach, the sweep and a saved job's record each make markers, and all would need the limit |
| A message to every node | A node that joins later lacks it |
| In the session's `Config` (chosen) | It costs one edit for each job that such a catch takes. Every node that has the job's work has it, and it is ahead of the order to stop |

These were weighed by reading the code. Only the last was built.

## What is production

Not "another user's": a service and its engineer often have one credential. A marker now says whether its job was launched for the session. Any other job is production.

## Detaching one job

To resume the stop is not enough. The job would stop at the next breakpoint, and its next child would wait on a new node for a frozen session's breakpoints.
To make its markers passive is not enough either, as a retry would still ask the session, and no other session could have the job.

So the node tells every node and the job's client, and each does to that job what a session's end does to all. Nodes already hear of an end at different times, so this makes no new state for adoption or the clocks.
Each remembers the last 1,024 such jobs, and ignores a marker that was already on its way.

The detach passes the fence, and needs a lease. A session's word is no use to it: the word lasts while the session holds retries back, and a detached job's retries no longer ask.
So a node with no majority overstays the limit, and the other choice was to run a task beside its retry.

An attach would start the count again, so the session refuses one. A new session does start again. The cap guards against forgetfulness, and the audit log shows the rest.

## What failed

The first design let a pause go unseen when no time was left. With `--max-hold 0` a catch would then never be spent, and would attach to every job of its function for ten minutes. The stop is now shown before it ends.
This was found by reading, before the build.
