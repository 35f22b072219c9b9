# Libraries are imported ahead of a step

Subject: Scale

**Problem.** A first step onto a node that had never imported pandas took 578 to 852 ms, against 16 to 27 where it had. One node was made ready for the next step, on the guess that a child is placed as its parent was.
A child with `node=`, or a spread child of a parent that is not, landed elsewhere.

| option | verdict |
|---|---|
| Warm the nodes as the breakpoint is set | A session knows no code until a task is marked, and nobody knows its libraries until a worker has run it. Not possible. |
| Fork a debug worker on every node that the step may reach | [Starts are what sessions cost production](1111-what-a-session-starts.md), and each session would pay again. Not built. |
| **Pass the task's [lesson](2640-a-node-joins-warm.md) to those nodes' fork servers** | Chosen. It runs none of the user's code, and is paid once for each node, whatever the sessions. |

The lesson goes to at most eight nodes, at the first of three moments at which it has something new: a job starts while its session has a breakpoint, its worker finds an import to be long, or a task stops.
So the other nodes import while the first does, and not after the stop.

## Measured

Eight nodes of one slot, on four cores of a busy host, with development builds. Seven sessions each look at a stop for a second, and step into a child that is pinned to a new node. One run each.

| build | the steps, ms |
|---|---|
| before, beside a compiler on the same cores | 2,183 to 2,508 |
| after | 22, 23, 20, 32, 28, 27, 18 |

The compiler inflates the first row. The figures at the top are those of a quieter host.

## What it costs, and what is left

Up to eight nodes spend an import's CPU beside production, where two to four did. A node that lacks memory does not. That was not measured in production's p99.
A step that is pinned to another node than those, or whose child needs libraries that its parent's code has not yet imported on this node, still waits for them.

**Test.** `tests/runtime/test_warmth.py`.
