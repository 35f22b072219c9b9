# Two more races of threads that launch

Subject: Module state

**Found by** a model, testing from outside, beside [the race in parsing](478-first-launches-from-threads.md).

| how it showed | cause | fix |
|---|---|---|
| On Python 3.14, a launch raised `ValueError` if a module's getter had opened a SQLite connection. 0.4.0 does not have it | Each thread asked the connection for its file by the same text. They shared its cached statement, and one took the other's row | The text has the thread's id in a comment. A lock would have to be renewed after a fork |
| `MISSING = object()` was two objects in a task | Two threads each gave it a serial. The function's pickle kept the first, and later arguments had the second | The first serial stands |

**Tests.** `test_threads_launch_beside_a_modules_open_database`, which fails without its fix on 3.14 and not on 3.11, and `test_a_marker_that_two_threads_send_first_is_one_object`.
