# A finaliser hangs the first launch (open)

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. A `__del__` that launches a task hangs the process if the collector runs it inside the first launch, with no `init` before.

**Cause.** Native code imports a module of hopstep's inside a cell that is set once. The finaliser's launch waits for that cell on the same thread.

No fix was tried. An import outside the cell would give the finaliser a module that is half made.

**Test.** `test_a_finaliser_can_launch_inside_the_first_launch`, an expected failure.

**Also open, from the same tester.** Threads that launch after one change each pickle the whole state: a table of 5,000 rows took 0.3 s from one thread, and 4.2 s from 32. A lock there would be held across imports.
