# A step waits a minute for an adoption

Subject: Adoption and second copies

**Found by** a model, tracing a recorded run. After `relaunched`, a `next` over a `get` of the lost parent's ref raised `MachineLost` only after 60 s.

**Cause.** The read waits for an adoption to replace the ref, and the retry's other call waits for the step. The node did not know that the retry had come by.

**Fix.** The session tells it, and the read then waits 2 s. A shorter wait for all would end tasks whose retries are only slow to reach them.

**Test.** `test_a_step_that_reads_a_lost_ref_fails_once_the_retry_has_made_another_call`.
