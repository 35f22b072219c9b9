# A cancel missed what an earlier attempt had launched

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. A first attempt launched a child and raised. A cancel during the second ended only the second's child. A lost node did the same.

**Cause.** The owner sent the cancel to the current attempt alone.

**Fix.** An owner notes when an attempt leaves a trail and is retried, is lost, or gets a backup. That task's cancel is then told to every node. In the last two cases its parent's trail counts as broken too. See [1439](1439-cancels-by-trail-and-lineage.md).

**Test.** `test_what_an_earlier_attempt_launched_is_cancelled`.
