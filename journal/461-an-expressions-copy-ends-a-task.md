# An expression's copy gets another job's task ended for memory

Subject: Looking at values

**Found** by a tester who reran the old scripts (model-made). It was new, and never released.

**How it showed.** On a node with `--memory 1G`, an expression that allocated much in its copy got an unmarked task ended with `OutOfMemoryError`.

**Cause.** Two fixes met. One moved large expressions into the forked copy, which may take 1 GiB. The other made a node count its workers' subprocesses, and so the copy. A paused task is never ended, so a neighbour was.

**Fix.** A node that finds no memory left ends the copies first, waits for them, and measures again. It knows one by its exit signal, which is 0 only for the tracer's bare `clone`.

**Options.** Leaving copies out of the count would let them take a container past its limit. Giving the tracer the node's spare memory as its limit would be stale as soon as production grew.

**Test.** `test_a_copy_that_fills_its_node_ends_no_task`, which fails without the fix.
