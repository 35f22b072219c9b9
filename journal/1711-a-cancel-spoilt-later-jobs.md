# A job's cancel spoilt later jobs

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code and then staged it. A module kept a pending ref as a lazy cache, and its job was cancelled. The next three saved jobs had `TaskCancelledError` in their results.

**Cause.** A process that keeps a ref is retired when that ref's task is cancelled for an ancestor's sake. A job's cancel left that step out. So did a `cancel` of the returned ref in the client, which the new test showed.

**Fix.** The process is retired on each way by which a cancel can come from elsewhere: a job's or a client's order, another peer's `Cancel`, and an outcome that says so before either has come.
Retiring on the order alone would leave a race, as the order reaches the task's executor and its later owner at other times than its maker.

A `cancel` from the ref's own node retires nothing. That is nearly always a task that cancels its own child, and it would lose its process each time.

**Test.** `test_a_cancel_leaves_no_cancelled_ref_to_later_jobs`. It does not force the race.
