# A short wait lost a reservation

Subject: Memory

**Found by** a model, from outside, with no debugger. A task waited 0.3 s for a child. Another job's task started in its `memory=`, and the first was ended. 0.4.0 does that too.

**Cause.** A node counted as stalled if nothing ran at that moment, and nothing had *ended* for a second. It then started a task whatever was reserved.

**Fix.** A new job, for which nothing waits, starts only beside what the waiting tasks are measured to use.

**Undone.** The first fix also counted the second from when something was last seen to run. A model then showed that a parent with a progress loop never got its child, as each waking began the second again.

**Still open.** A task below the top of its job can start in the memory of one that waits, however briefly, and so can a step's. Counting short waits as running would stall such loops again, even if only across jobs: two of them could keep each other's children out.

**Tests.** `test_a_short_wait_lets_no_new_job_into_a_tasks_memory`, `test_a_parent_with_a_progress_loop_gets_its_child`, and the expected failure `test_another_jobs_child_stays_out_of_a_waiting_tasks_memory`.
