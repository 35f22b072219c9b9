# A descendant's start-up and a timeout

Subject: Scheduling, retries and cancelling

## The problem

A parent with `timeout=2`, whose child's import took 3 s, failed for ever on an idle cluster. Each timeout also interrupted the importing process, so no retry found a warm one.
A marked job succeeded, as the debugger takes set-up out of its ancestors' time. So the two builds differed too.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Only let the import finish | The first attempt still fails, and with no retries so does the job |
| Ask the descendants when the timer rings | One that started slowly and has ended is no longer there to ask |
| Stop the timer at a start-up's beginning, and start it at its end | As the debugger's holds do. Every lost machine and channel then needs a rule, or a timer stays stopped |
| **A slow start-up says every 25 ms how long it has taken, and each ancestor that waits puts its timer off** | Taken. Nothing is owed, so a fault only ends the credit |

An ancestor takes no more than the time since its last credit, so start-ups that overlap count once. It passes on what it has taken, so a thousand cold children send it no more upwards than one.

## What it costs

A task carries one byte that says whether an ancestor has a timeout. Only then does its node time the start-up. A worker says that it is loading only when that comes to an import, so a warm task sends nothing new. Speed was not measured.

## What it does not tell apart

The credit goes to an ancestor that waits for anything, and not only for that descendant. To follow refs through arguments and lenders would take the debugger's holds.
The error is a timeout that comes later, by at most the start-up.

## Wrong guesses

- The worker's word that it is importing would do. It comes only at a nested import, so a module that sleeps is never reported.
- A test showed the abandoned child's process ending after its import. It was the parent's, which imports the child's module too.
