# A waiting job saved another job's cancel

Subject: Refs and large values

**Found by** a model, and left in [1717](1717-a-job-that-shares-a-cancelled-ref.md). A job's deadline did the same.

**Cause.** A kept ref's task belongs to the job that launched it, whoever reads it.

1717 proposed to judge at the reader. But the reader may have passed the ref to a child or returned it, and each of those ways would need its own rule.

**Fix.** The ref's owner judges (`owner/kept_refs.rs`). If the task ends for its job's or an ancestor's sake, and other jobs have its ref, the ref reads as lost there. All that retries readers of a lost ref then applies.
Other jobs have it if a process that holds it has served one since the launch, or one has returned it.

- Later owners get the true outcome, or they would run a cancelled call again.
- A `cancel` of the ref itself, and its own `deadline=`, reach all readers. `Message::Cancel` now says which kind it is.
- A job that the client has given the ref reads the cancel too, as its retry would get the same ref.

**Cost.** The other job's task runs twice. With no retries it gets `WorkerCrashedError`.

**Left,** by reading. While a job that was given the ref has a task on that node, the others there read the cancel too. So do later jobs if the module has kept a task's argument, which it did not launch.

**Tests.** `test_a_cancel_spares_a_job_that_already_waits_for_a_kept_ref`, in four ways, and the three after it. The last two guard the other side, and passed before.
