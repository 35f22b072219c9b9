# A cancel left a queue's call under way

Subject: Actors and resources

**Found by** a model tester. Consumers that drained a `Queue` until a timeout, and then exited, lost 7 or 8 items in 12 runs. And `wait_for(queue.put_async(x))` could time out and still put, so a retry doubled the item.

**Cause.** A cancel ended `get_async` and `put_async` while their call was on its way. The `get` sent a call to put its item back, which the client's exit then ended.

**Fix.** A cancel waits for that call. A `put` that has succeeded returns, and its task gets the cancel at its next `await`, unless a timeout has taken that back by then.

**Not chosen.** Taking the item out again fails if a consumer has it. Swallowing the cancel would let a producer's loop run on.

**Cost.** Such a cancel takes one more round trip, and up to 5 s if the queue does not answer. After that it is as before.

**Tests.** `test_a_cancelled_get_ends_only_once_its_item_is_back` and `test_a_put_that_a_cancel_is_too_late_for_says_that_it_is_done`.
