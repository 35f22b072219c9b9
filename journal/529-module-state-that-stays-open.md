# Module state that stays open

Subject: Module state

Models found these. Each has an expected failure in `tests/known_issues/test_known_state.py`. The fixes below were reasoned, and **not built**.

| what a task misses | the fix, and why it was not taken |
|---|---|
| An exit handler's global that no task names | Count handlers as in reach. A handler that removes `_pidfile`, or rewrites `OUT`, would then do so to the client's, from each worker ([361](361-a-worker-finished-the-clients-work.md)). That loses files, where the bug writes to a default one |
| A module in `sys.modules` | Import all of the client's in each worker, with the side effects of those that only the client needs |
| A global read through `__globals__`, or by code that a task unpickles | Send all that has changed. [That was built](507-code-that-no-task-names.md) for computed imports, and made ordinary programs slow or refused them |
| An early import's side effects | Import late, which brings back [362](362-imports-that-came-too-late.md) |
| A database in memory behind SQLAlchemy | Read its pool's connection. That is possible, and there was no time for it |
