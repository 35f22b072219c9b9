# A counter cost a process for each launch

Subject: Module state

**Found by** a model, testing the new state from outside. A class counted its instances, and 1,000 launches took 8 to 13 s, for 0.1 s on 0.4.0.

**Cause.** Each change makes a new state, [so that no cache outlives a reset](347-a-reset-to-an-equal-value.md).

**Fix.** Once a counter has been seen to move, the watch ignores it, and each launch carries its value in the function's blob, where 0.4.0 kept all state. A counter is a number that all code in reach only adds to,
an `itertools.count`, a seeded generator, or a context variable with a plain value. The task still sees the value of its launch.

| option | verdict |
|---|---|
| Any number | `configure(rate)` also resets a lazy table, which leaves no trace. The old table would serve the new rate |
| Leave out constructors that no task calls | Nothing shows that reliably, and a miss would refuse the program |
| Stop watching it | A stale value |

**What is left.** Any other change, such as an entry in a dict, costs a process.

**Tests.** "counters" and `test_a_counter_that_moves_needs_no_new_process`, in `tests/runtime/test_task_state_modules.py`.
