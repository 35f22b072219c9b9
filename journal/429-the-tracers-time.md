# The tracer's own time was charged to the task's timeout

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0. A task of 0.06 s missed `timeout=3` under a condition that never held. Marking alone did it to a fan-out with pandas objects among its variables.

**Cause.** The meter counted events, so a few slow ones never made a thread count as slowed. A launch's snapshot was not metered at all.

**Fix.** Conditions, log messages and snapshots are timed. Once 20 ms are owed, the task's timers stop for a window of 40 ms at a time until that is paid. So the account is right to about a window.
Stopping the timers around each hit would be exact, but sends a hold up the whole tree twice for 10 µs of work.

**Cost.** Two clock readings and a lock for each hit and each marked launch. Not measured.

**Test.** `test_a_slow_condition_is_not_charged_to_the_tasks_timeout`.
