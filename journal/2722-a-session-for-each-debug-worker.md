# A scheduling group for each debug worker: not kept

Subject: Scale

**Problem.** A debug worker queues for its core with all of production's runnable workers. Linux shares a core among sessions first, so `setsid` in place of `setpgid` gives a worker a group of its own, with no privilege.
A model-made trial, of three rounds with 45 first steps each, cut the median first step from 23 to 14 ms, and its p90 from 31 to 23. Production's p99 stayed at 103 and 104 ms.

**Why it is not in the product.** The leader of a session does not behave as the leader of a group does, so a marked task would end otherwise than the same task unmarked. Each of these ran in a forked process that had made one call or the other:

| the task | leads a group, as now | leads a session |
|---|---|---|
| calls `os.setpgrp()`, as scripts do before a `killpg` | returns | `PermissionError` |
| opens a terminal's path without `O_NOCTTY`, and its other end closes | goes on | is killed by `SIGHUP` |

Nine milliseconds do not pay for a different result.

| option | verdict |
|---|---|
| `setsid` in the worker | The table above. A low priority would also count for nothing in a group of one |
| Replace `os.setpgrp` in a debug worker | It mends the first row, and only for Python |
| `setsid`, and then fork again, so that the worker leads only a group | Both rows would be as now. But a fork with pandas takes 7 ms, which a cold step would wait for, and a session's first round starts 7 workers in 0.22 core-seconds. Not built, as [the gain has a low ceiling](2802-no-priority-for-debug-workers.md) |
| The fork server calls `setsid` before it forks | A process can do so only once, and cannot go back |
| A cgroup for each debug worker | It changes nothing that a task can see. Under a CPU controller it is the only way, as sessions then count for nothing. But the node's cgroup must be delegated to it, and a container's is read-only by default. Not built |

The node's hold would survive a session: the lifeline kills the group, whose id is the same, and `hopstep down` follows sessions below a node. That was read, and not run. The tests' `Cluster.processes` would have to follow them too.
