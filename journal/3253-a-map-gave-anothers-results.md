# A pool's map gave another's results

Subject: Actors and resources

**Found** by a model tester. Of two `ActorPool.map` calls, the first's iterator gave the second's results.

**Cause.** The iterator read whatever the pool had. For the same reason `pool.map(g, pool.map(f, values))` was silently empty.

**Fix.** An iterator ends with the next `map`, and raises if that dropped results of its own. `map` reads its values first.

**Test.** `test_a_map_never_gives_a_later_ones_results`.
