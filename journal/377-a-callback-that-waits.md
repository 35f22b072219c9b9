# A future's callback stopped every future

Subject: Workers and their processes

**Found by** two models, testing 0.4.0 from outside. A done-callback waited for another ref's future. That never ended, and nor did any later future or `await` of the client. A task had the same fault.

**Cause.** One thread resolved futures and ran the program's callbacks.

**Fix.** The program's callbacks have a thread of their own, and still run one at a time, in order.

| option | verdict |
|---|---|
| `result()` fetches by itself | `concurrent.futures.wait` or an `await` in a callback would still hang, and a slow callback would hold up all others. |
| A pool that grows | Callbacks would run at once, which programs that count in them do not expect. |

A callback that waits for *another callback* still waits for ever, as with `ProcessPoolExecutor`.

**Test.** `test_a_futures_callback_can_wait_for_other_futures`.
