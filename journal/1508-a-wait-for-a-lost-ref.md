# `wait` gave a running task's ref as ready

Subject: Refs and large values

**Found** by a model that read dbaa961f. Two jobs shared a client's pending ref, and a node that only one of them used was killed. The other's `wait` ended, and it counted 0 of 70 rows.

**Cause.** A node borrows a ref from whoever first brings it, so it can lose one whose task is well. A task's `get` of a lost ref is retried with a new loan. Its `wait`, and its futures, took the loss for the task's end.

**Fix.** No reply tells a task that a lost ref is ready. The attempt ends, as it does in a `get`.

**Left.** That uses a retry, so with none the job fails for a node that it never used.

**Test.** `test_a_wait_gives_no_running_tasks_ref_as_ready`.
