# Memory that a subprocess shared was counted twice

Subject: Memory

**Found by** a model, testing the change that counts a task's subprocesses against `--memory`. A task with 600 MiB on a node with 1 GiB got `OutOfMemoryError ... which had 1216 MiB`
if it ran `true` in a loop, or forked a pool that only slept. 0.4.0 ran both.

**Causes.** Until it calls `exec`, a `vfork` child is in its parent's address space, and `/proc` gives all of that as the child's. After a `fork`, the new children were measured first and used up the look's 20 ms,
so the parent kept the size that it had before it shared anything.

**Fix.** A child whose `statm` is its parent's, word for word, is left out. A worker's tree is measured whole or not at all. And a look that finds nothing left is taken again before the node hears of it, as a process that starts or ends
in the middle of one can still count twice.

| other option | verdict |
|---|---|
| `kcmp(KCMP_VM)` | Exact, but containers' default filters refuse it. |
| Count a child only from its second look | A subprocess would get twice the time to fill the machine. |

**Cost.** A task that keeps starting processes has its page tables walked at each look, once the node is half full.

**Test.** `test_memory_that_a_subprocess_shares_with_its_task_counts_once` in `tests/runtime/test_task_resources.py`. Both cases failed without the fix.
