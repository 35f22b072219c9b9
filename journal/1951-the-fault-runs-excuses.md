# The fault run's times and excuses

Subject: Refs and large values

A model compared `tests/promises` and the Kestrel workload with 0.5.0's. Nobody else has reviewed what it changed.

| difference | verdict |
|---|---|
| A "late sibling" may start during a pause ([942](942-review-of-two-fault-run-rules.md)) | Looser, and its record was lost. **Taken out** |
| `test_untidy_waits.py` warmed workers before its detach | An easier workload. **Put back.** It passed 20 runs of 20 at a load of about 100 |
| A node that never returns stays lost | Kept. The old rule called it a fault that its pinned tasks ran elsewhere after 21 s, which is what the manual promises |
| The excuses for a paused task's copy | Stricter than 0.5.0's |
| Kestrel does not count a late job as failed | Only with `--rush`, which is new |

0.5.0 had the excuses for races that a fault met, for four kinds of timeout, and for 8 s beside a flaky machine. They are unchanged.

**A false alarm.** [1090](1090-an-outside-check-of-zones-deadlines-and-clocks.md) found that a fault was timed from before its first signal, which came 2.3 s before its last. The conductor now records `struck`. That has no test of its own.

`test_fault_run.py` then passed three runs of three, on 23 cores at a load of about 100. It was not run on [starved cores](941-the-fault-run-on-starved-cores.md) again.

## Limits that were read again, and left

| limit | why |
|---|---|
| A client that is cut off with a minority runs pinned tasks elsewhere | It sees the same as beside a majority with no power, where the manual has them run. No rule gives both |
| Another job's child in a waiting task's memory | It needs a search for cycles across nodes. Not tried |
| A caller that cancels sooner than an import ends | A worker would need a state that can go back from interrupted to serving. Not tried |
| A subprocess's `fsync` of its output | It fails on any pipe or terminal, so mostly in the plain call too |
| A ref inside a native object | Following `__reduce__` would find it, but a native copy changes no count, so a leak would become a lost ref. Not built |
| Tasks beside a future, a slow upload, and long turns | Nothing new was tried |

Seed 2033304 leaves a timer on a node, before these fixes and after. That is not traced.
