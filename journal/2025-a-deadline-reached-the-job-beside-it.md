# A saved job got the deadline of a job beside it

Subject: Refs and large values

**Found by** a model, in a recorded run. Two jobs on one node waited for a ref that a module kept. The first missed its deadline, and the second saved that error under its key.

**Cause.** [1942](1942-another-jobs-cancel.md) gives all readers the true error while a task of the ref's own job has it there.

**Fix.** If that task is late itself, and another job is known to have the ref, it reads as lost. The late job's result is the same.
The finder proposed to do so for every deadline. By reading, that would interrupt each late task in a shared process, and retry a task whose child's argument had a deadline of its own.

**Cost.** The late task is interrupted in its `get`, where it would have got `DeadlineExceededError`.

**Left,** by reading. In a shared process, a job that has taken the ref but does not yet wait for it gets the error.

**Test.** `test_a_deadline_spares_a_job_that_waits_beside_the_late_one`, in two ways.
