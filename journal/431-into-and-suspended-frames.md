# `into` landed in a child that its line did not launch

Subject: The marker, steps and `follow`

**Found by** a model, testing 0.4.0. Under `gather` it landed in another coroutine's child. From a bare `yield` it landed in the consumer's.

**Cause.** Every launch and wait on the thread counted, even while the line's frame was suspended.

**Fix.** One counts if that frame is on the stack, or if it is in an asyncio task that the line made. Those inherit a context variable, which is set as the coroutine leaves its stop.
A list of the tasks that were there before would also have let in those that a sibling makes meanwhile. A generator shares its consumer's context, so it gets no such variable.

**Tests.** `test_into_passes_over_the_launch_of_another_coroutine`, `test_into_passes_over_the_launch_of_a_generators_consumer`.
