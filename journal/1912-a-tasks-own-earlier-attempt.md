# A paused task's own earlier attempt moved

Subject: Adoption and second copies

**Found by** the simulation (1017846, 1001005271 and 1002016604 at 7fa9dcc3), and traced by a model.

**Cause.** An owner lost its channel and sent a second attempt. The first was waiting for a pause, so its node kept it as an orphan. It answered the session's order to drop it, and kept it all the same.
Nodes held only what was below another retry, and these two have the same ancestors.

**Fix.** A stop whose task has such an attempt names the task too, and its earlier attempts stand still. To end the orphan at the order would take the owner from whatever is paused below it.

**Cost.** One more round trip before such a stop is shown, as after a saved job's takeover.

**Tests.** `its_own_earlier_attempt_stands_still_if_that_was_cut_off` in crates/session, and the scene `an_earlier_attempt_of_the_paused_task_waits_whoever_has_marked_it`.
