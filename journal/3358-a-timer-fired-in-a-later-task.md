# A timer fired in a later task

Subject: Workers and their processes

**Found by** a model tester. An async task left a `call_later` that expired a seat. It fired inside the next task, which returned "expired" for "booked".

**Cause.** A worker keeps its event loop for modules' sessions. As a task ends, it cancels asyncio's tasks there, but not its timers.

**A fix that was undone.** The worker cancelled every timer too, which is what `asyncio.run` comes to. A second model tester showed that this broke commoner programs. Entries of `alru_cache(ttl=)` and aiocache never expired, so tasks gave 1, 1, 1 for 1, 2, 3. A limiter that releases a module's semaphore by `call_later` hung a later task.

| other rule, none built | why not |
|---|---|
| Keep the timers whose handle a module holds | The limiter drops its handle |
| Keep those whose callback a module holds | The seat's callback is a module's function too |
| Keep those that a library sets | The program sets the limiter's |
| A new loop for each task | Modules' sessions and semaphores break, and entries still never expire |

Both kinds are one call made during a task, and differ only in what the author meant. So the bug is open. Timers stay, as they would on a server's one loop, and a task should cancel its own.

**Tests.** `tests/runtime/test_task_timers.py` has the limiter. `test_a_tasks_timer_ends_with_it` is expected to fail.
