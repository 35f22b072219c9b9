# `finish` in a coroutine landed in a sibling

Subject: The marker, steps and `follow`

**Found by** a model, testing 0.4.0, under `gather`. There was no `.retval` either.

**Cause.** An asyncio task's caller is the event loop, so the step took the next line of any user code.

**Fix.** The tracer follows the task's done-callbacks to the task that awaits it, and takes that one's coroutines for the callers. `finish` stops at once, shown on the awaiting line.
Python 3.14 keeps this graph itself, but older ones do not. If nothing awaits the task yet, the step goes to the next line as before, and shows the value.

**Test.** `test_finish_in_a_coroutine_lands_in_the_one_that_awaits_it`, for `gather`, `wait`, a task and a `TaskGroup`.
