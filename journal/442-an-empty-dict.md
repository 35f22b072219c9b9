# Marking changed the pickle of a variable

Subject: Looking at values

**Found by** a model, testing 0.4.0. After a marked launch, `pickle.dumps` of a local `partial` or exception differed, and so did a cache key that was made from it.

**Cause.** The launch's snapshot asked for each object's `__dict__`, which makes an empty one.

**Fix.** It reads the place that holds the dict, and leaves it empty.

**Test.** `test_marking_does_not_change_the_pickle_of_a_variable`.
