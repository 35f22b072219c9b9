# A task's pool ignored its initializer

Subject: Workers and their processes

**Found by** two models, testing 0.4.0 from outside. `Pool(2, set_rate, (10,))` with the script's functions gave 1, 2, 3 for 10, 20, 30, under every start method. Under spawn and forkserver a pool could not return or raise a script's class.

**Cause.** A pool's process cannot import the script, so its functions go by value, and each pickle made globals of its own. And only the worker had the reducer, so a new interpreter could send no such class back.

**Fix.** In a pool's process the script's functions share one namespace, and a pickle adds only the names that it lacks. A forked process uses the one that it inherited, as its initializer is never pickled. Loading such a function installs the reducer.

The inherited namespace is found by its address, in one pass over the process's objects. A mark in the namespace would have had to be there before the fork, and a random one would make equal functions pickle differently, which adoption compares.
Sending functions by name, through a `__main__` that the worker fills, works only under fork.

**Test.** `test_a_pools_process_has_one_script`.
