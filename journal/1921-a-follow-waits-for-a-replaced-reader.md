# A follow waited a minute for a replaced parent

Subject: Adoption and second copies

**Found by** a model's recorded run at 7fa9dcc3. The job had long ended.

**Cause.** The parent held the followed ref, and waited for an adoption to replace another ref that was lost. [1629](1629-a-step-waits-a-minute-for-an-adoption.md) shortens that wait only in the paused task itself.

**Fix.** Each poll of a `follow` does the same for the ancestors whose twins have been let run. To do it as the twin runs, with no step, would end parents that a later call could still adopt.

**Test.** `test_a_follow_does_not_wait_for_a_replaced_parent_that_reads_a_lost_ref`.
