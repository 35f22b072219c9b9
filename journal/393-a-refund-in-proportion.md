# On 3.11 a breakpoint that was never hit stretched timeouts

Subject: Holds, timeouts and races

**Found by** models, testing 0.4.0 and then 0.5.0 from outside. A task that hashes records was hardly slowed by tracing, yet its timeout ran eight times slower, so it returned where it should have timed out. In 0.5.0 a module's busy thread did the same to a task that only slept.

**Cause.** A thread with many events had seven eighths of its time refunded, whatever they cost.

**Fix.** The meter earns credit for the events' share of the thread's CPU time, and timers are slowed only while it has some. Of each 8,192 events it times 32. The shortest gap between two is all tracing, and a gap counts as tracing up to eight times that.
A module's thread earns nothing while the task's own is in a sleep or a read.

**A first try** took 500 ns for each event, as tracing was measured to add 100 to 450. That was too much for the first script, and would be too little on a slow machine, where tasks would time out falsely.

**Measured,** as the work that a task gets done in its timeout with a breakpoint, over that with none. The machine was crowded, and the two runs after the fix differ much.

| loop | 0.4.0 | now |
|---|---|---|
| calls | 1.1 | 0.8, 1.5 |
| short lines | 3.0 | 2.1, 3.3 |
| long lines | 7.0 | 1.4, 2.7 |
| hashes of 1,500 bytes | 5.5 | 1.2, 1.9 |
| a large hash between calls | 5.1 | 1.3, 1.7 |

**What is left.** How much of a pure Python line's time is tracing cannot be seen from inside the run. The refund errs on the long side there, so that debugging causes no timeout.

**Tests.** The last two of `tests/tracer/test_tracer_sharing.py`.
