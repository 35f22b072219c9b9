# A future's timeout counted from too early

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). After a resume, `ref.future().result(timeout=1)` raised where `get` did not.

**Cause.** Looking at the future set the task's clock back to the late result's. The timed wait then began at that reading, so it had to cover all the work that was left. The suspect had been the second, local wait in `Future._await`.

**Fix.** A request with a timeout begins no earlier than where the task itself has got.

**Test.** `test_a_futures_timeout_is_not_charged_for_an_earlier_pause`.
