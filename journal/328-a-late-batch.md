# A late batch, and a refused job that was stored

Subject: Saved jobs and their store

**Found by** a model, testing 0.4.0 from outside.

*An evicted owner's result landed on a new job.* It had waited in TCP through a cut that outlasted a short retention, and the key had been used again. The store checked neither who sent a result nor when.
Now only a job's owner can end or mark it, and only a member's batch counts. A live node can have a late batch too, on a connection that it gave up. So batches are numbered, and the store ignores one that is not its sender's newest.

*A refused job was stored, and never ran.* A node whose disk had failed refused the jobs in its queue, though one was already in the log. It owned that job and did not know, so the key hung for good.
It now sends a *claim* through the log for each such job, and runs it if it is there. The refusal says that the job may have been saved. Waiting in place of refusing would hang every `submit` on a lone node with a dead disk.

*From the same tester's leads:* an owner whose result was stored, and expired before it heard so, kept the job for ever. "Unknown" in answer to an owner's result can now only mean that.

**Tests.** `a_late_batch_changes_nothing` in `crates/control/src/store/tests.rs`, and `tests/control/test_failed_syncs.py`.
