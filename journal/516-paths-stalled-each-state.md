# Paths in a large program stalled each state

Subject: Module state

**Found by** a model, testing from outside. It was new in this release. With `path = "/v1/..."` in each of 150 classes, the first launch took 17 s, and each after a change 8 s.

**Cause.** For each string that may be a path, the client asked whether the program's text leads from it to `mkdtemp` or the like. Each search walked the whole program, and scanned all modules at each step.

**Fix.** The graph is indexed, and kept until a module is imported. A search that finds nothing settles all that it has passed.

**Test.** `test_paths_in_a_large_program_do_not_slow_each_state`.
