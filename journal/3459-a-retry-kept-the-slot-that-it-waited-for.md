# A retry kept the slot that it waited for

Subject: Saved jobs and their store

**Found by** a model tester. A task retried a failed job whose queued children needed its slot, and both waited for ever.

**Cause.** `retry` polls the nodes until the old job's tasks have ended, and slept in between with its slot kept.

**Fix.** In a task, that sleep is a timed wait for no refs, which frees the slot as any wait does. The same sleep serves the waits for a leader.

**Test.** `test_a_task_frees_its_slot_as_it_waits_to_retry_a_job`.
