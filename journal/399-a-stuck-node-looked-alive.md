# A node whose loop was stuck went on looking alive

Subject: Workers and their processes

**Found by** a model, with [the rings of holds](396-rings-of-holds.md). The node ran no task again, but `status` said `up`, it was never evicted, and nobody took over its saved jobs.

**Cause.** Heartbeats have a thread of their own, so that a busy loop cannot get a node evicted. Nothing tied them to the loop at all.

**Fix.** The loop notes the time at each turn, and an idle one turns every second. After 10 s with no turn the heartbeats stop, and the voters evict the node 3 s later. If the loop ever moves again, it hears of that and rejoins.

| option | verdict |
|---|---|
| A watchdog that aborts the process | It would also end a spin's growth. But a loop that a hung disk holds would lose its process, and not every node has a supervisor. |
| Send heartbeats from the loop | Any turn of 3 s would be an eviction. |
| **Withhold them after 10 s** | Chosen. A stall of under 13 s costs nothing that it did not before. |

**Cost.** One reading of the clock in each turn.

**Test.** `tests/cluster/test_stuck_node.py` stops the main thread alone, with `ptrace`. It fails on 0.4.0.
