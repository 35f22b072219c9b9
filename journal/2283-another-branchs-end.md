# A task got the cancel or the deadline of another branch of its job

**Found by** a model. One branch launched a ref that a module kept, and was cancelled or went late. A task in another branch had the ref from that module, and raised the first one's error.

**Cause.** [1942](1942-another-jobs-cancel.md) retries only readers in other jobs. The ref's owner is not told which ancestor has ended, so it cannot ask whether a reader is below that.

**Tried, and undone.** The ref read as lost whenever a process that keeps it had any live task. That mended both of the finder's cases.
But a reader below the late task was then interrupted, in 4 runs of 4, where it should get `DeadlineExceededError` and run on.

**Fix, in part.** A task with no deadline is below no late one. If one runs in a process that keeps the ref, an ancestor's deadline reads as a loss, and it is retried.

**Open.** A cancel still reaches the other branch. So does a deadline if the reader has one too, is in a shared process, or has passed the ref on and ended.
A whole fix would name the ended ancestor in a trail's `Cancel` and `Late`, which changes the wire format. It was not built.

**Tests.** `test_a_branchs_deadline_spares_one_without_that_has_its_kept_ref` failed before. `test_a_deadline_interrupts_no_late_reader_of_a_kept_ref` guards the other side.
Both cases of `test_a_branchs_end_spares_another_that_has_its_kept_ref` are expected failures.
