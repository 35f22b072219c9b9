# A saved job stored another job's deadline

Subject: Refs and large values

**Found by** a model. A module kept `load.options(deadline=3600).remote()`, launched in a job with `deadline=3`. A saved job with no deadline read it, and stored `DeadlineExceededError` under its key.

**Cause.** [1942](1942-another-jobs-cancel.md) lets a kept ref's own deadline reach all its readers. It asked whether the task had one, and not whose had passed.

**Tried, and undone.** The owner noted at the launch whether an ancestor's deadline came first, and then let the ref read as lost. That mended the finder's case.
But another model showed that it widened [an older loss](2287-a-given-ref-was-taken-for-a-kept-one.md) to calls with their own deadline, in programs where no module keeps a ref. That is the commoner program.

**Open.** That loss has to be mended first. A later owner is also told only how much time is left, so a kept ref that came from another node would need a flag on the wire.

**Tests.** `test_a_jobs_deadline_spares_a_kept_ref_that_has_a_later_one` is an expected failure.
`test_a_kept_refs_own_deadline_reaches_its_readers` and `test_another_jobs_turn_spares_the_reader_of_a_ref_with_its_own_deadline` guard the other side.
