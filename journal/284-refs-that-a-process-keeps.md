# A ref that a module had kept was lost

Subject: Refs and large values

**Found by** a model, testing 0.4.0 from outside, with `@functools.cache def rates(): return load.remote()`.

1. A later task returned the pending ref, its node was killed, and the client's ref gave `ObjectLostError` with all retries unused.
2. One job's timeout abandoned the shared call. Every later job in that process then failed, through all its retries.

**Cause.** The runtime took a ref to belong to the attempt that made it. Only that attempt handed the call on by returning it, and its caller's end ended the call.

**Fix.**

- A pending call whose maker has ended is handed on by whichever task returns it.
- A call is not abandoned while the process that launched it still serves, and holds its ref. A timeout retires the process of the task that it ends, so ordinary children still end with their parent.
- A process whose task has met a lost ref takes no other task, since it may have kept that ref.

**Wrong guesses.** Handing over only to a client mends the script, but not a ref that is returned twice on its way there.
The check for a keeper first sat in `abort_task`, and 8 of 3,000 seeds hung: a session also abandons launches, of parents that are still running.

**Left.** A pending call is handed to one line of owners only. With two, both could run it again, and the ref would have two values. A second caller gets a loan,
and is retried if that is lost. An explicit `cancel` still reaches a kept call.

**Tests.** `tests/runtime/test_task_kept_refs.py`.
