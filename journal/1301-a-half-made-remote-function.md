# The collector met a half-made remote function

Subject: Pickles, errors and a script's values

**Found by** a model that reviewed a test which had failed once in CI. That test's script died of `SIGSEGV` in 10 of 519 runs on Python 3.14. 0.5.0 has it too.

**Cause.** PyO3 0.30.1 allocates an object, tracked and all zeros, and then asks whether this Python makes dicts eagerly. In an abi3 build the first such question fills a `PyOnceLock`, which gives up Python's lock.
Another thread's collection then visits the zeros. A zeroed `OnceLock` reads as set, so `__traverse__` hands the collector a null pointer.

**A wrong guess.** I expected the finder's script to crash a development build too. It crashed none of 40 clients there, nor did 200 runs of my own variants.
PyO3 checks that pointer for null, and I take it that only an optimised build drops the check, as the type cannot be null. On a release wheel the same script crashed 12 clients of 20. That fits CI, where only the suite on Python 3.14 runs a release build.

**Fix.** As `_core` loads, it makes one object of an empty class with a dict, which has nothing to visit. That also covers a worker's first unpickled function, as the fork server has loaded `_core`.
Making `__traverse__` safe on zeros would have left the half-made object in `gc.get_objects()`.

**Elsewhere.** `WithOptions` and `Owned` are the only other classes with a `__traverse__`. Neither has a dict, so PyO3 fills them without giving up the lock.

**Test.** `test_no_collector_meets_a_half_made_remote_function` has the other thread look at what it finds, so it works in any build. Without the fix it failed 12 runs of 12, on Python 3.11 and 3.14.
