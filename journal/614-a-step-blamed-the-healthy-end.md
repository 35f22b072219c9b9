# A step's error named only the healthy end of a lost connection

Subject: The marker, steps and `follow`

**Found by** a model, in the simulation (storm 1100070875 at 3ff62c0). n4 was dead, and with no leader was not evicted. A step that needed it failed with "machine n3 has lost a connection that the step needed".

**Fix.** The error names both ends.

**Test.** `a_step_that_fails_for_a_lost_channel_names_both_its_ends` in `crates/session/tests/engine/steps.rs`.
