# A follow into a kept result

Subject: Adoption and second copies

**Found by** a model, tracing a recorded run. A replaced parent returned the followed ref. The job ended in a second, and the step waited 59 s for a reader.

**Cause.** That parent's result is kept for a minute, for a retry to adopt, and it held the ref's last count.

**Fix.** When a step is polled, and only such results hold what it follows, it fails with `MachineLost`. A retry might yet have adopted the result, but a `follow` of an orphan's own result fails in the same way.

**Test.** `test_a_follow_fails_if_only_a_replaced_parents_result_has_the_ref`.
