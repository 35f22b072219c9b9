# Review of the last changed checks

Subject: Tests and their reviews

This review is model-made, by a model that wrote none of these commits. It compares their test and oracle diffs with
the promises. Nothing was built or run.

| Commit | Check | Verdict | Why |
|---|---|---|---|
| 8a37bbd | Bounces | **Changed with the design; no promise changed** | A lightly loaded client's bounced task had to stay among its neighbours. Now it must go to the idle stranger. New tests bound placement (32 near nodes, 64 in all, under 150 after six levels), but none of them bounds the links that bounces open. |
| 8a37bbd | Choice of neighbours | **Looser; no promise changed** | The bound of under 400 new choices in 4,000 membership changes is gone. Every change now clears the choice, so it cannot be stale, but the cost is unchecked. A new test lets a lost node change one near neighbour at most. |
| c40c9d0 | Oversized values | As strict, at a new stated limit | Values may be 8 GiB ([tasks](../docs/tasks.md)). Refusal now also covers arguments and arrays, and the 256 MiB limit is checked on a function. |
| 683068a | Four excuses | Stricter | A submit excuses only its own duration, an orphan's key only the time until the start, and an evicted host only a task that has just failed. A possible leftover needs a rightly blamed machine. |
| 683068a | Timeouts above a pause | Same condition, now counted | An excused timer is now dropped from the watch for that pause; before, it was judged again at each look. |
| 683068a | `TaskFinished` | **Looser; no promise changed** | `is_flaky` now excuses a step that had to land, if any script that it depends on, or an ancestor of one, has raised and been retried, at any time. Promise 2 allows this error only if the task has finished, which the excuse does not check. It is not counted, and the commit message omits it. |
| f70ffe8 | Spares and warm starts | As strict | The assertions are unchanged, and a failure in the child process fails the test. That some code bars preloading is a stated limit ([code](../docs/code.md#warm-starts)). |
| 2fec639 | The original outlives its backup | As strict, in an easier setting | The assertions are unchanged. It no longer covers a client with many modules, whose backup took 3.5 s to start. Promise 8 says only that a task may get a backup. |

The `TaskFinished` excuse is the one that bears on a promise. It should be counted, and narrowed to a raise that ended
the step's target.
