# A cache's bound `pop` had no pickle

Subject: Module state

**Found by** a model that tried [1567](1567-a-pop-from-a-librarys-cache.md).

**Cause.** The client had put a `partialmethod` of a native closure in the cache's class.

**Fix.** A descriptor takes its place, with the plain function's attributes. It pickles as the class's `pop`.

**Test.** `test_a_caches_bound_pop_can_be_pickled_once_one_is_watched`.
