# `cancel()` gave `True` though it was not saved

Subject: Saved jobs and their store

**Found by** a model tester. While the witness refused the cluster, `job.cancel()` returned `True`. After a restart the job ran again, and booked. The command rightly exited with 1.

**Cause.** "Not saved" shared a variant with "a node did not answer", which Python counts as a cancel.

**Fix.** It has its own, and raises `RefusedError`.

**Test.** `test_a_cancel_that_cannot_be_saved_raises`.
