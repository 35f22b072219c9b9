# Tasks from several threads drew the same numbers

Subject: Pickles, errors and a script's values

**Found by** a model, testing from outside. 0.4.0 does not have it for a module's `RNG = numpy.random.default_rng()`. After first launches from eight threads, 24 tasks could draw one number.

**Cause.** A numpy generator counts as unseeded if nothing else holds its long seed. Another launching thread held it, in a local of that very check, or in the pickler of its arguments. Two threads could also both count as an argument's first launch.

**Fix.** The check keeps the seed in no local. An argument's first launch notes whether the seed was held, before it is pickled. A lock covers the count.

A lock alone was the first idea. It does not cover a pickler, which holds the seed until its last argument is written.

**Cost.** The first launch with an unseeded numpy generator as an argument asks the system for one seed.

**Test.** `test_tasks_from_several_threads_draw_different_numbers`.

**The first fix was not enough.** The tester's generator behind a getter still drew alike in 11 of 30 runs. Stacks of the other threads showed two more holders: the native digest, which kept the seed on its stack while it ran Python, and the fingerprint of a list of generators. The digest now takes an object's integers at once, and a fingerprint that is only for built-in data stops at anything else. To count again after a short sleep also passed, but only makes it rarer.
The test is `test_a_launch_holds_no_seed_while_another_thread_could_run`.
It showed a third holder, the walk of what a library's object holds, which now stops at a `SeedSequence`.
