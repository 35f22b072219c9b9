# A table that the client loaded again stayed old in tasks

Subject: Module state

**Found by** a model that tested the client from outside. The rates changed, and the client called `table(refresh=True)`, dropped a `cached_property`, or popped a memo's key. Plain calls and 0.5.0 gave 100, 200, 300. Tasks gave 100, 100, 100, with no error.

**Cause.** A worker has its own table, and only new workers load it again. They began only if the client's code had an assignment that looked neither lazy nor like a memo, or if the place was still empty at a launch.

**Fix.** The value decides. `state/loaded.rs` remembers what the client has in each place where the task's code keeps something, at any depth. If a value has been replaced or an item has gone, later launches get new workers. The record outlasts a verdict, so a function that is launched for the first time is covered too.

| case | what shows it |
|---|---|
| `pop(key, None)`, `discard` or `clear`, where only tasks had loaded it | The native method, as [for `clear`](502-clearing-an-empty-container.md) |
| A memo gains a key | Nothing, or plain use would cost a process for each launch. It counts if the client has code of its own that removes keys, or gives the memo a constant beside its key, such as `refresh=True` |
| A count, a buffer, or an `lru_cache` that evicts | Nothing. They are not watched |

**A wrong turn.** At first each place that a task writes behind a branch was watched. A buffer that is flushed now and then would have restarted the workers as often.
A model that tried the fix then found launches ten times slower beside a tally that begins with `calls[k] = 0`, a high-water mark, or a bounded memo. The first two are no longer watched. A memo that evicts counts only if it has shrunk, or has another value for a key.

That model also found four more refreshes that were missed, and now count: a conditional expression, `setdefault`, a `threading.local`, and an array that is filled in place.

**Cost.** A client that replaces such a value between launches pays a new process each time, as on 0.5.0. That includes a renewed token, and the time of a throttle's last call. A memo that has grown is compared entry by entry. Each `dict.pop` in a client that has a state takes a lock and a look-up more. Neither was measured.

**Still open.** `_table = None` where it is `None`, and `if key in memo: del memo[key]` where only tasks have that key and the client does not load it, change nothing in the client. Nor does such a `pop` from a cache of cachetools.

**Tests.** `tests/runtime/test_task_state_reloads.py`. Its last cases check that plain use costs no process.
