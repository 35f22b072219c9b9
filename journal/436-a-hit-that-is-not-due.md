# A step stopped at a hit that was not due

Subject: The marker, steps and `follow`

**Found by** a model, testing 0.4.0. During `next`, a breakpoint with `hits=100` stopped at its first.

**Cause.** Hits are counted by the session, across the cluster. The tracer dropped the step as it paused, so the session had to show the pause, or the step would never have ended.

**Fix.** The pause keeps the step, and the session sends it on with a new motion, `Onward`. The agent treats that as any other step.

**Test.** `test_a_step_stops_only_at_a_hit_that_is_due`.
