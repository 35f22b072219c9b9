# An `async` task's second call, and printing behind a wrapper

Subject: Workers and their processes

**Found by** a model, trying patterns from other projects' bug reports on 0.4.0.

**A module's `asyncio.Semaphore` failed in every call after a worker's first.** Each task had a new loop, and a semaphore, a lock or a client session keeps to its first. A worker now keeps one loop, and still cancels what a task leaves running on it.
Tasks with `shares_process` keep a loop each: they run on several threads at once, so no one loop could serve them.

**After `sys.stdout = io.TextIOWrapper(sys.stdout.buffer)`, printing was lost, or came with a later task.** The wrapper buffers, and nothing flushed it. A task's end now flushes whatever is in `sys.stdout` and `sys.stderr`. `sys.stdout.detach()`, the other spelling, works too.

**Tests.** `test_async_tasks_of_one_process_share_a_loop_and_leave_nothing_running` and `test_printing_through_a_wrapper_comes_before_the_result`.
