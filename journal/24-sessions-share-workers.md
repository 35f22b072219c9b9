# Sessions take turns on debug workers

Subject: Attach, catch and a session's life

## The problem

Sixty sessions cost production 10 to 16% of its throughput on 16 cores, and doubled its p99. An engineer's round is six marked
tasks. On one host it cost the nodes 16 ms of CPU with warm workers, and 110 ms in a new session. Each session forked up to four
workers on each node, every edit of a breakpoint woke them all, and the node looked at all their rings on every turn.

A new worker has no one large cost. Up to its first stop, on Python 3.11:

| where | CPU, ms | page faults |
|---|---|---|
| the fork server | 1.2 | 28 |
| the main thread: after-fork hooks, the ring, the first thread | 2.4 | 418 |
| the task's thread: imports, parsing the breakpoint's file, the task | 7.2 | 558 |

## Options

| option | why not, or why |
|---|---|
| A blank spare, forked ahead | It hides a third of the time, and saves no CPU. |
| Fork from a template that has imported the user's code | Every worker would share what the import made: a connection, a seeded generator, an id. A debugged job could then differ. |
| A session's new task joins its blocked ones | By estimate a quarter fewer processes. But a child that keeps Python's lock would delay its parent's timeout, where production has a process for each. |
| **An empty worker goes to any session with the same code** (7f7ea82) | Chosen. A node forks as many as it has marked tasks at once. Sessions share only what earlier tasks left in modules, as production's jobs do. |

An empty worker also drops out of its session's edits, and gets the breakpoints with its next task. That would have let nodes rest
([61](61-resting-subscribers.md)) at every edit, and pay a round trip at every step, so a node now stays awake for 20 s after a task.

One run each, of 18 s on 12 cores with 22,000 short tasks a second:

| p99, ms | job | `into` | `follow` | `next` |
|---|---|---|---|---|
| before | 43 | 33 | 23 | 14 |
| taking turns | 15 | 17 | 10 | 5.6 |
| `--undebugged` | 10.5 | | | |

## Two corrections

**Holds.** A worker counted as cold until its tracer had confirmed the session, and a cold worker stops its callers' timers. Now that
most tasks began with an introduction, a trace showed a hold and its release climbing to the client for each. Cold now means that the worker
has not loaded this function (ce1e125), which also covers a slow import in a worker that another session warmed.

**A reserve.** The pool is exactly as large as its last peak, so every new peak makes some task wait for a fork, and that set the p99 of
`into`. A task that no step waits for now leaves the last sixth of the workers, three at most, and forks instead (941f187). In two
alternated pairs of 13 s, `into` p99 was 9.9 and 15.7 ms with the reserve, and 21.2 and 18.4 without.

## What it does not help

Engineers whose code differs share nothing, and the benchmark's sixty have one version. The first marked task on a node still forks.
