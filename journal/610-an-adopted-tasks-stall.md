# An adopted task is still charged for a stall of its machine

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A task's machine stalls for 2.3 s, the task is paused, and its parent's retry adopts it. The retry then misses a deadline of 2 s, which a new launch would meet. **Not mended** then: see [856](856-false-timeouts-at-one-remove.md).

**Tried.** The agent's heartbeat already measures a stall. I counted that as lost time for every marked attempt that was not paused, so that an adoption leaves it out.

| program | with the change |
|---|---|
| The known issue's | Still missed its deadline, in one run. The heartbeat knows a stall's start only to within a second, which may be why |
| A task that sleeps for 4 s through the stall, against a deadline of 3.2 s | Its test failed. With no debugger, no run meets that deadline |

A finer heartbeat might mend the first, and would make the second worse. The runtime [cannot tell the two apart](561-what-a-pause-still-decides.md). Charging gives an answer that the same stall can give with no debugger, so that stays.

**Tests.** `test_an_adopted_task_is_not_charged_for_an_earlier_stall` is the expected failure. `test_a_stall_lets_no_adopted_sleeper_meet_a_deadline` in `tests/debugger/test_time_after_faults.py` guards against this change.
