# Bounding processes and memory

Subject: Memory

**Problem.** A waiting task now keeps a process of about 4 MB. 9,000 jobs that wait on one ref would take 36 GB. But a plain limit deadlocks: the
task that all of them wait for may be the next in the queue.

**Options.**
- Refuse past a limit. It fails work that would fit if it took turns.
- Let only the oldest job go on, as a banker would. Nodes would have to agree on which that is, and a job can have used the reserve before an older one arrives.
- Kill and retry the youngest. Tasks with no retries forbid it.
- **Take turns among peers.** Chosen. On a crowded node, a call starts only if no call of the same function at the same depth of the same job waits there. That is
  depth-first order, so each job needs one process for each level. A ref's owner tells the executor when any task but its parent waits for it, and that task starts regardless.
  If nothing at all has moved for a second, one more starts, for waits that the runtime cannot see.

A job is refused only when it alone has nine tenths of the processes with memory full, or 4,096 of them.

**Forks are paced.** With only that rule, 9,000 waiters on 4 nodes of 4 slots, all on 4 cores, took another client's job p99 from 3.5 to 1,324 ms, and to 925 ms with cheaper forks. Each node forked its 512
as fast as it could, to no purpose. So past 16 waiting peers a slot, a node forks one every 40 ms. [Benchmarks](../docs/benchmarks.md) has the result.

**Memory** is measured, not estimated, on a thread of its own. `statm` is cheap but counts pages shared with the fork server in full, so the exact figure from
`smaps_rollup` is read only once the cheap one says that half is gone. The gap between looks is the time that tasks would need to fill what is left.
With no `--memory`, the limit is what the machine has free, which is right for several nodes on one host and counts subprocesses too.

A parent keeps its `memory=` while it waits, as in Ray, where a chain of them then hangs. Here the rule for a stalled node lets it through.

**Wrong guess.** I meant "wanted" to be only for top-level tasks. A task's sibling can wait on it through a ref in a list just as well.
