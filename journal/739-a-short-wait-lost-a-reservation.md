# A short wait lost a reservation

**Found by** a model, from outside, with no debugger. A task waited 0.3 s for a child. Another job's task started in its `memory=`, and the first was ended. 0.4.0 does that too.

**Cause.** A node counted as stalled if nothing ran at that moment, and nothing had *ended* for a second. It then started a task whatever was reserved.

**Fix.** The second counts from when something was last seen to run. And a new job, for which nothing waits, starts only beside what the waiting tasks are measured to use.
A task below the top of its job can still start in the memory of tasks that wait for long, as they may be waiting for it.

**Test.** `test_a_short_wait_lets_no_new_job_into_a_tasks_memory`.
