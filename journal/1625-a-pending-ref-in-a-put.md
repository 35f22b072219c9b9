# A pending ref in a put

Subject: Adoption and second copies

**Found by** a model's tests of adoption. A paused task that had put a pending ref in a value was not adopted, and so ran again after the resume.

**Cause.** A `put` counted as passing its refs on, and a ref that others may have read is equal only to itself.

**Fix.** As [1022](1022-what-no-design-takes-out-of-a-pause.md) proposed. The refs count as passed on only once the value is: in a launch, a `submit` or the result, directly or inside another `put`. Until then an adoption replaces them in the value itself, which nobody else has seen.
A value of over 32 KiB counts as before, as its memory may be shared with the worker.

**What stays.** A ref that others may have read, or whose id the task has taken, still makes the retry's launch another call (`test_a_paused_task_that_gave_away_a_pending_ref_runs_once`).

**Test.** `test_a_paused_task_that_put_a_pending_ref_runs_once`.
