# A pause timed out a parent that ran a task at each turn of its poll

Subject: Holds, timeouts and races

**Found by** a model, testing from outside; 0.4.0 has it too. A task with `timeout=3` polled its child with `wait(timeout=0)`, and waited for a short task at each turn. With the child paused for 6 s, it got `TaskTimeoutError`.

**Cause.** A parent is charged for its waits on other tasks while its child is paused, as the pause does not delay those. But it does make such a loop take more turns.

**Fix.** A poll that finds a result held gives back what was charged since the last such poll (`agent/src/race/uncharged.rs`). Waits before the first and after the last are still charged.

| option | verdict |
|---|---|
| Charge nothing after the first poll | One look, and then a long wait, would outlast the timeout |
| Give it back at any poll during the pause | Built first. A parent that polled another, slow task beside its paused child no longer timed out |

**Cost.** A parent that makes a fixed number of waits, and polls the paused child between them, can now outlast its timeout by the pause. It sends the same messages as the loop.

**Left.** A parent whose tasks do the looking, as for the child's file, is still charged. It cannot be told from one that runs those tasks as its work.

**Tests.** `test_a_poll_that_waits_for_a_task_at_each_turn_is_not_charged`, which failed before the change, and the two after it in `tests/debugger/test_work_beside_a_pause.py`.
