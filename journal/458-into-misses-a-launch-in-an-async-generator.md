# `into` misses a launch that an async generator's line makes

Subject: The marker, steps and `follow`

**Found** by a tester who read the code (model-made). It was new, and never released.

**How it showed.** On `await gather(ask())` in an async generator, `into` said that the line launched no task.

**Cause.** The asyncio tasks that a line makes are known by a label in their context. Only a coroutine's context was labelled, since a generator shares its consumer's.

**Fix.** An async generator's is labelled too. No launch counts while the frame is suspended at a `yield`, which its `RESUME` instruction shows.

**A first fix** put the asyncio task in the label, and passed over launches from that task. The next tester showed that a consumer's `gather` then counted, behind any `asynccontextmanager`.

**Tests.** `test_into_lands_in_the_launch_of_an_async_generators_line`, and `test_into_passes_over_the_launch_of_an_async_generators_consumer` for the opposite mistake.
