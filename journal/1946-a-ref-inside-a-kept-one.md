# A ref inside a kept one spoilt later jobs

Subject: Refs and large values

**Found by** a model that tested 7fa9dcc3 from outside. A module kept a ref whose value was a list of pending refs. After that job's cancel or deadline, later jobs saved its error.

**Cause.** [1711](1711-a-cancel-spoilt-later-jobs.md) retires a process that holds the failed task's own ref. This one held only the outer ref.

**Fix.** A task remembers the processes that hold a result or a `put` with its ref inside, up to 16.
Searching every process's refs at each failure would need no such note, but a rush of late tasks would repeat that search in every turn.

**Left,** by reading. A `put` inside a `put` hides the ref.

**Test.** `test_a_cancel_leaves_no_ref_inside_a_kept_one_to_later_jobs`.
