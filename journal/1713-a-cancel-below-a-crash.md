# A cancel missed a task below a crash

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code and then staged it. A middle task's worker crashed, and its retry finished. A cancel of the top then missed a task whose parent had ended, below a child that the crash had abandoned.

**Cause.** An abandoned attempt sends no verdict, so it tells nobody of the trail that it leaves.

**Fix.** An attempt that abandons a child which may have started marks its own trail as broken. A later cancel is then told to every node, as after a lost node.
Having the abandoned attempt report its trail was the other way. By then its owner has forgotten the task, and may have cleared the parent's trail.

**Cost.** One message to each node, for a cancel or a shutdown above such an attempt.

**Test.** `test_an_end_reaches_below_an_attempt_that_crashed`.
