# A slow exit handler was killed for memory

Subject: Memory

**Found by** the model that wrote [467](467-an-idle-process-is-killed-before-it-flushes.md), which left it open. While a node had no memory left, a handler that needed over a second to write its rows lost them.

**Cause.** The node could not tell a process that waits for leftover threads from one that is flushing.

**Fix.** A worker says when its threads have ended. From then on it has its whole minute. While such processes keep 64 MiB that the node lacks, their clients start no task there, so they cannot pile up.
A running task is still ended if the rest are over the limit without them, or the machine is nearly out: a retry is better than lost rows.

Giving leftover threads their minute too was rejected. Each task that left a sleeping thread would then stall its client for that long.

**Cost.** A node can pass `--memory` for a minute, by what those processes have.

**Tests.** The two with `slow_exit_handler` in `tests/runtime/test_task_neighbours.py`. The wait of their clients has none.
