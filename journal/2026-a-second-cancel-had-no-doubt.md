# A second cancel said only "not running"

Subject: Scheduling, retries and cancelling

**Found by** a model. The first `hopstep cancel JOB` named a frozen, evicted node. The second did not, though the attempt ran on.

**Cause.** Only a cancel that had ended something asked for [such nodes](1830-cancelled-under-an-evicted-node.md).

**Fix.** The command names them either way, which costs a round of questions.

**Left.** `job.cancel()` still returns `False`. If it raised, it would do so for a job that finished long after one of its machines died. A second `cancel --user` was not changed, and [has the bug](2262-three-more-small-differences.md).

**Test.** The end of `test_a_cancel_names_an_evicted_node_on_which_an_earlier_attempt_may_run_on`.
