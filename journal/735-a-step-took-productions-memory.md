# A step took production's memory

**Found by** a model, from outside. After `into`, a child started at once in memory that a production task had reserved, and that task was ended. So did a caught task. 0.4.0 has both.

**Cause.** An attempt that an engineer waits for passed every test of admission.

**Fix.** It still takes no turn, but waits for what running tasks have reserved. The first form counted only other jobs' tasks, and was widened for siblings that queue behind a caught one.

**Cost.** Such a step says `StillWaiting`.

**Test.** `test_a_step_waits_for_memory_that_production_has_reserved`. One for the catch was dropped, as it raced with the lending of a paused task's memory.
