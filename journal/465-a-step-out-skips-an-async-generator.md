# A step out of a coroutine skips the async generator that awaits it

Subject: The marker, steps and `follow`

**Found** by a tester who read the search for a task's awaiter (model-made).

**How it showed.** `next` or `finish` off a coroutine that an async generator awaits through `gather` ran the rest of the generator's turn, and landed in its consumer.

**Cause.** The chain of awaits ended at the generator's `asend` object, which has no attribute that leads on.

**Fix.** `gc.get_referents` gives its generator, and the chain goes on from there.

**Test.** `test_finish_in_a_coroutine_lands_in_the_one_that_awaits_it[by_async_generator]`.
