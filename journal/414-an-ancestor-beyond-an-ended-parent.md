# A caught task's grandparent timed out

Subject: Attach, catch and a session's life

**Found by** a model, testing 0.4.0 from outside. A task launched `export` and returned. A catch took `export`, and its grandparent's `timeout=` fired during the pause.

**Cause.** Unmarked work keeps no list of its ancestors. An attach finds them on its way down, and that way ends at a task that has returned.

**Fix.** Only ancestors with a timeout need the hold. A call's `Origin` already named the retries and submitters above it, and now names those too: the nearest eight in its job. They are dropped at a `submit`, so nothing new is stored.

| option | verdict |
|---|---|
| Hold every shallower task of the job | A cousin would outlast its timeout. |
| Have a task that ends hand its children to its parent | A check at each task's end, and a list that grows in a long-lived parent. |
| **Carry the timed ancestors down** | Chosen. |

**Cost.** A launch by a task with `timeout=` makes one allocation, and calls below it carry some tens of bytes for each such ancestor. Not measured.

**Test.** `test_an_ancestor_beyond_an_ended_parent_does_not_time_out_in_a_pause` in `tests/debugger/test_undebugged_between.py`, which was an expected failure.
