# A task got the cancel or the deadline of another branch of its job

Subject: Refs and large values

**Found by** a model. One branch launched a ref that a module kept, and was cancelled or went late. A task in another branch had the ref from that module, and raised the first one's error.

**Cause.** [1942](1942-another-jobs-cancel.md) retries only readers in other jobs. The ref's owner is not told which ancestor has ended, so it cannot ask whether a reader is below that.

**Tried, and undone.** The ref read as lost whenever a process that keeps it had any live task. That mended both of the finder's cases.
But a reader below the late task was then interrupted, in 4 runs of 4, where it should get `DeadlineExceededError` and run on.

**Landed, and undone.** A task with no deadline is below no late one, so the ref read as lost if such a task ran in a process that held it. That mended the deadline's case.
The wrong guess was that a process which holds a ref keeps it in a module. Another model gave a task the ref as an argument. It was ended where it would have caught the error, and was then lost or run twice.

**Open.** A whole fix would name the ended ancestor in a trail's `Cancel` and `Late`, which changes the wire format, and would [tell a kept ref from a given one](2287-a-given-ref-was-taken-for-a-kept-one.md). It was not built.

**Tests.** Both cases of `test_a_branchs_end_spares_another_that_has_its_kept_ref` are expected failures.
`test_a_deadline_interrupts_no_late_reader_of_a_kept_ref` and `test_a_task_catches_the_deadline_of_a_given_ref` guard against the two tries.
