# A step landed in a task whose copy had run

Subject: The marker, steps and `follow`

**Found by** a model, tracing the simulation's second copies. Most had this shape.

An attempt raises, and leaves work running. Its retry has a task paused. The leftover work then launches its own copy of that task's *parent*. A `follow` lands in the real parent, beside the copy.

**Cause.** A leftover's launch waited only for a stop in the same call.

**Fix.** It also waits for a stop below the same call. Nobody reads a leftover's result, so no caller pays for that.

**Other seeds that were traced.**

| seed | cause | |
|---|---|---|
| 1000070909 | A backup submitted a job, which was caught. The first attempt came back and submitted it too, 1 ms before the guard arrived | Not mended. Barring jobs of earlier attempts that have started would hold work that began before the pause |
| 5000044834 | Twelve saved jobs in a chain took longer than the generator's margin of 0.5 s, with no session | The seed is wrong |

**Test.** `test_a_leftover_launches_no_copy_of_a_paused_tasks_parent` in `tests/debugger/test_replaced_work.py`. Seeds 41936, 1000002812, 1000005328 and 1000044727 passed with this change alone.
