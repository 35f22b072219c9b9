# A step out of a coroutine skips its caller, or never lands

Subject: The marker, steps and `follow`

**Found** by a tester who read the search for a task's awaiter (model-made). Both forms were new, and never released.

**How it showed.** Behind `asyncio.wait_for`, `next` off a coroutine's end skipped the rest of its caller. Behind `asyncio.shield`, or with a done-callback that holds the task, it never stopped again.

**Causes.** The tracer took any asyncio frame above a coroutine to mean that the loop had called it, but `wait_for` is a coroutine with the user's frame above it. And the search for who waits
went through each callback's closure, found the ending task itself there, and anchored the step to the frame that was ending.

**Fix.** `awaiters::is_outermost` looks past asyncio's own coroutines. The search keeps the futures that it has seen.

**Test.** Three more cases of `test_finish_in_a_coroutine_lands_in_the_one_that_awaits_it`, which now runs each under a `gather`, as the first form needs an awaiter further out.
