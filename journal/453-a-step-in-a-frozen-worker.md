# A step in a frozen worker waits with no error

Subject: The marker, steps and `follow`

**Found** by a tester who read the code (model-made), on 0.4.0.

**How it showed.** A paused task's worker got `SIGSTOP`. `next` said for ever that the task's own code was still running.

**Cause.** The node answers a step's polls, and never looked at the worker.

**Fix.** The node reads the process's state before it passes a step's order on, and at each poll. If a signal has stopped it, the step raises `MachineLost`. The order is then never sent, so it cannot take effect
after a thaw, and the stop stays usable.

**Options.** A time limit on the tracer's acknowledgement would also see a frozen cgroup. But the tracer needs Python's lock to act, which another thread may hold for long in native code. That would be a false `MachineLost`,
for an order that is carried out later. A worker that stops while no step is under way gets no event.

**Test.** `test_a_step_reports_a_frozen_worker`, which fails on 0.4.0.
