# A missed deadline bound a key to its error

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. A request with `deadline=1` called `submit(book, price.remote(), key=...)` and was late. For a day, that key gave `DeadlineExceededError` to every caller.

**Cause.** `submit` stored its arguments' outcomes, errors too. It had one guard each for a lost ref, a cancel and a shutdown. A crash, a timeout and an end for memory had none either.

**Fix.** A job whose top-level argument is one of the runtime's own errors could never start. So `submit` raises that error, and saves nothing. A task's own exception is stored as before.
So is an error in a nested ref, which the job may expect, unless the submitter is itself late. That case looks at any error, since a child may have wrapped the deadline's.

**Left.** A second model found that a crash or a deadline one task further down still spends the key, as it arrives as the argument's own exception: `test_a_crash_below_an_argument_leaves_the_key_free`.
The fix left to try is for `submit` to raise any error of a top-level argument.

**Cost.** Such an error now comes from `submit` and not from `result`, even if the key has a job already.

**Tests.** `test_a_late_submitter_leaves_its_key_free`, `test_an_argument_that_the_cluster_has_failed_leaves_the_key_free`.
