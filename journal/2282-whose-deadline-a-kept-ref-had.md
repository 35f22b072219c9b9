# A saved job stored another job's deadline

**Found by** a model. A module kept `load.options(deadline=3600).remote()`, launched in a job with `deadline=3`. A saved job with no deadline read it, and stored `DeadlineExceededError` under its key.

**Cause.** [1942](1942-another-jobs-cancel.md) lets a kept ref's own deadline reach all its readers. It asked whether the task had one, and not whose had passed.

**Fix.** The owner notes at the launch whether an ancestor's deadline comes first. `note_late` was no place for that, as it can run twice, and takes the deadline the first time.

**Open.** A later owner is told only how much time is left. So the bug remains if a child on another node returned the ref that the module keeps.
The flag would have to travel with the ref, which changes the wire format. Dropping the task's own later deadline from its options would avoid that, but the debugger goes by it when a pause stops an ancestor's. Neither was built.

**Tests.** `test_a_jobs_deadline_spares_a_job_whose_kept_ref_has_a_later_one` failed before. `test_a_kept_refs_own_deadline_reaches_its_readers` guards the other side.
`test_a_jobs_deadline_spares_a_returned_kept_ref_that_has_a_later_one` is an expected failure.
