# A step took production's memory

Subject: Memory

**Found by** a model, from outside. After `into`, a child started at once in memory that a production task had reserved, and that task was ended. So did a caught task. 0.4.0 has both.

**Cause.** An attempt that an engineer waits for passed every test of admission.

**Fix.** It still takes no turn, but waits for what running tasks have reserved. The first form counted only other jobs' tasks, and was widened for siblings that queue behind a caught one.

**Cost.** Such a step says `StillWaiting`.

**Test.** `test_a_step_waits_for_memory_that_production_has_reserved`. One for the catch was dropped, as it raced with the lending of a paused task's memory.

**The fix had two bugs,** which another model found from outside.

| bug | cause | fix | test |
|---|---|---|---|
| A caught task went behind the next one, and its caller timed out | It gives up its memory between the match and its start | It is noted as waiting for that memory meanwhile | `test_a_caught_task_keeps_its_place_in_the_queue_for_memory` |
| A step waited for as long as production kept coming | Production borrowed the parent's reservation, and the waiting step was never asked again | Nobody borrows while a step is first in the queue, and it is asked with the rest | `test_later_production_does_not_keep_a_step_waiting` |
