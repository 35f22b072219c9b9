# A paused task kept its reserved memory from production

Subject: Memory

**Found by** a model, testing 0.4.0 from outside. A marked task with `memory=` of 60% of a node was paused. Production's calls of the same function then started one a second, and its `get` timed out.

**Cause.** A pause gives back the task's slot, but its reservation stayed in the sum.

**Fix.** Production may have what is reserved by a task that is paused, in a step, or above a pause. What that task really uses still counts against the node's limit. Marked tasks do not borrow, or a thousand paused ones could all have the same memory.

**Cost.** At the resume more can be reserved than the node has, until the borrowers end. The task cannot be made to wait for that, as a step must land.

**Test.** `test_a_paused_task_keeps_no_reserved_memory_from_production` in `tests/debugger/test_catch_bounds.py` fails on 0.4.0.
