# A follow said that an adopted result had no reader

Subject: Adoption and second copies

**Found by** a model's long recorded run at 7fa9dcc3. The followed task ended, and its grandparent crashed. The retry adopted the result and read it, and the step raised `TaskFinished`, "dropped unread".

**Cause.** The step was armed on the old caller's ref, and the adopter has another.

**Fix.** The step fails at the adoption, with a `MachineLost` that says so. To land in the new reader, the step would have to move between owners while the old one may still grant it. That was not built.

**What stays.** If the old caller drops the ref before the adoption, the step still says that it was dropped unread, which is true at that time.

**Test.** `test_a_follow_fails_if_a_retry_adopts_the_result_after_the_tasks_end`.
