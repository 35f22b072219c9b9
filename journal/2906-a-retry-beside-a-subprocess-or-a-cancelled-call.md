# A retry beside a subprocess or a cancelled call

Subject: Saved jobs and their store

**Problem.** A retry waits for [the threads and calls that the old job has left](2941-what-outlives-a-job.md). It still ran beside a subprocess, and beside a call whose ref had failed, so a booking could be made twice.

**The rule.** The node on which the work runs knows whose it is, until it has ended. The retry waits 10 s for that, and is then refused. Only the chosen designs were built.

## A call

| option | verdict |
|---|---|
| The caller's node remembers each call that failed unanswered | It never learns of the end, so the retry is refused for ever. It may be lost too |
| Put the caller's job in every call | All calls would pay, and calls are stored |
| **A saved job's call has a message ahead of it** | Chosen. The mailbox keeps the job until the instance has answered, even if the call was withdrawn |

A call that was withdrawn before its thread or coroutine began was never answered, and would have held the retry back for ever. The instance now says that it has skipped it.

## A subprocess

| option | verdict |
|---|---|
| End it | It may be half way through the booking, or be meant to outlive the job |
| Blame every job that ends on a worker with a subprocess | One module's pool would bar every retry |
| **Blame the jobs that are on the worker when a process is first seen** | Chosen |

A worker looks as a saved job's task ends. With no child that is one system call, and other tasks pay nothing. It adopts its tasks' orphans, so a daemon counts too.

**Left.** The first saved job to see a pool or a helper process is blamed for it, and a job stays blamed while any subprocess of that worker lives. Its retry then needs `--force`.
Work that a job hands to a process which was already there is not seen, nor what an actor's method leaves running.
