# A second step stopped work that had just been let go

Subject: The marker, steps and `follow`

**Found by** a model, in the simulation (seed 100004786 at 3ff62c0). A `follow` and an `into` came to one task, whose parent had raised and was being retried. The first failed, and the task was let go. The second then ordered a new pause, with the wrong reason, and failed only after that.

**Cause.** A step that comes to a thread that is about to move stops it again, whyever it moves.

**Fix.** If the work is stale, the step fails at once, as the first did.

**Test.** `two_steps_that_come_to_one_stale_pause_both_fail` in `crates/session/tests/engine/steps.rs`.
